// Everything on the page is built here, from text nodes, so no job's text is ever read as markup.
import { isAimed } from './aim.js';

export const $ = (selector) => document.querySelector(selector);

export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** The focus, or while a dialog is open, where it goes back to. */
let focus;
addEventListener('focusin', ({ target }) => target.closest('dialog') || (focus = target));
const focused = () => ($('dialog[open]') ? focus : document.activeElement);

/**
 * Replaces an element's children, but keeps the one that has the keyboard's focus, and brings it up to date.
 * A child is matched by its `key`, or else by its place.
 */
export function redraw(parent, children) {
  const old = [...parent.children];
  const held = old.find((child) => child.contains(focused()));
  const at = held?.key === undefined ? old.indexOf(held) : children.findIndex(({ key }) => key === held.key);
  const twin = children[at];
  if (!twin || twin.tagName !== held.tagName) {
    parent.replaceChildren(...children);
    return;
  }
  for (const child of old) if (child !== held) child.remove();
  held.before(...children.slice(0, at));
  held.after(...children.slice(at + 1));
  for (const { name, value } of twin.attributes) held.setAttribute(name, value);
  held.onclick = twin.onclick;
  if (held === focused()) held.replaceChildren(...twin.childNodes);
  else redraw(held, [...twin.children]);
}

/** For a focus whose own element is about to go. */
export function moveFocus(from, to) {
  if (!from.contains(document.activeElement)) return;
  if (to.tabIndex < 0) to.tabIndex = -1;
  to.focus({ preventScroll: true });
}

/** Shows or hides a button, which follows the count of what is shown. */
export function offerMore(button, hasMore) {
  if (!hasMore) moveFocus(button, button.previousElementSibling);
  button.hidden = !hasMore;
}

export const focusedKey = (parent) => [...parent.children].find((child) => child.contains(focused()))?.key;

const NOTICE_MS = 4000;
let noticeTimer;

/** Says for a moment that a change is in force. */
export function announce(text) {
  $('#done').textContent = text;
  $('#done').showPopover();
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => $('#done').hidePopover(), NOTICE_MS);
}

export const pill = (text, tone) => el('span', { className: `pill ${tone}` }, text);

export const link = (text, action) => el('button', { className: 'link', onclick: (event) => isAimed(event) && action() }, text);
export const row = (key, ...cells) => el('tr', { key }, ...cells.map((cell) => el('td', {}, cell)));

/** A long one breaks after a dot. */
export const boldName = (name) => el('b', {}, ...name.split(/(?<=\.)/).flatMap((part) => [part, el('wbr')]));
export const typeName = ({ queue, type }) => el('span', { title: `${type} in ${queue}` }, boldName(type), el('small', {}, queue));
