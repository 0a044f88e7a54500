import { $ } from './dom.js';

let signingIn;

export const isSigningIn = () => signingIn !== undefined;

function signIn(refused) {
  signingIn ??= new Promise((resolve) => {
    const dialog = $('#sign-in');
    dialog.querySelector('p').textContent = refused ? 'That token was not accepted.' : 'It is kept in this tab only.';
    dialog.onclose = () => {
      sessionStorage.setItem('token', dialog.querySelector('input').value.trim());
      dialog.querySelector('form').reset();
      signingIn = undefined;
      resolve();
    };
    dialog.showModal();
  });
  return signingIn;
}

/** A browser or a proxy may turn one name in a path into another, so all but plain ones go in the query. */
export function targetOf(collection, names, parameters = {}) {
  const query = new URLSearchParams(parameters);
  const segments = Object.entries(names).map(([parameter, name]) => {
    if (/^[\w*][\w.-]*$/.test(name)) return name;
    query.set(parameter, name);
    return '-';
  });
  return `${collection}/${segments.join('/')}?${query}`.replace(/\?$/, '');
}

/** Calls the HTTP API. Throws the server's message, with its `status`. */
export async function call(method, path, body, signal = AbortSignal.timeout(30_000)) {
  const token = sessionStorage.getItem('token');
  const headers = token ? { authorization: `Bearer ${encodeURI(token)}` } : {};
  const response = await fetch(`v1/${path}`, { method, headers, signal, body: JSON.stringify(body) });
  if (response.status === 401) {
    // Another request may have signed in meanwhile.
    if (token === sessionStorage.getItem('token')) await signIn(Boolean(token));
    return call(method, path, body);
  }
  const reply = await response.json();
  if (!response.ok) throw Object.assign(new Error(reply.error.message), { status: response.status });
  return reply;
}
