// Everything on the page is built here, from text nodes, so no job's text is ever read as markup.

export const $ = (selector) => document.querySelector(selector);

export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export const pill = (text, tone) => el('span', { className: `pill ${tone}` }, text);
export const link = (text, onclick) => el('button', { className: 'link', onclick }, text);
export const row = (...cells) => el('tr', {}, ...cells.map((cell) => el('td', {}, cell)));
export const typeName = ({ queue, type }) =>
  el('span', { title: `${type} in ${queue}` }, el('b', {}, type), el('small', {}, queue));
