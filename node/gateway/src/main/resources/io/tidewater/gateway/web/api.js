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

/** A name as one segment of a path. A browser would resolve one that is only dots. */
export const segment = (name) => (/^\.\.?$/.test(name) ? `=${name}` : encodeURIComponent(name));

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
