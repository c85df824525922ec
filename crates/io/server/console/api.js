// Calls to the node that served the page, with the user's token if the cluster wants one.

import { $ } from "./dom.js";

const dialog = $("#sign-in");
let signingIn = null;

/** Returns the answer's JSON, or throws an error whose message can be shown. */
export async function call(method, path, { body, patience = 8000 } = {}) {
  for (;;) {
    const token = sessionStorage.getItem("token");
    $("#sign-out").hidden = !token;
    const answer = await fetch(path, {
      method,
      body: body && JSON.stringify(body),
      headers: { "content-type": "application/json", ...(token && { authorization: `Bearer ${token}` }) },
      signal: AbortSignal.timeout(patience),
    }).catch(() => Promise.reject(new Error("This node does not answer.")));
    if (answer.ok) return answer.status === 204 ? null : answer.json();
    if (answer.status !== 401) {
      const { detail = answer.statusText, code, field } = await answer.json().catch(() => ({}));
      const message = `${detail.charAt(0).toUpperCase()}${detail.slice(1).replace(/\.$/, "")}.`;
      throw Object.assign(new Error(message), { status: answer.status, code, field });
    }
    if (token) {
      sessionStorage.setItem("refused", "yes");
      await (signingIn ?? signOut());
    }
    // Another call may have got a new token meanwhile.
    if (!sessionStorage.getItem("token")) await (signingIn ??= signIn());
  }
}

/** Drops the token, and with the page all that it was shown. The promise never settles. */
function signOut() {
  sessionStorage.removeItem("token");
  document.body.hidden = true;
  location.reload();
  return (signingIn = new Promise(() => {}));
}

function signIn() {
  const [form, problem] = [$("form", dialog), $(".problem", dialog)];
  const wasRefused = sessionStorage.getItem("refused");
  sessionStorage.removeItem("refused");
  Object.assign(problem, { hidden: !wasRefused, textContent: "That token is unknown, or has been revoked." });
  form.reset();
  dialog.showModal();
  return new Promise(resolve => {
    form.onsubmit = event => {
      event.preventDefault();
      sessionStorage.setItem("token", form.token.value.trim());
      signingIn = null;
      dialog.close();
      resolve();
    };
  });
}

// There is nothing to see without a token, so Escape does not close it.
dialog.onclose = () => signingIn && !dialog.open && dialog.showModal();

$("#sign-out").onclick = signOut;

// The Back button can revive a page from before the token changed.
addEventListener("pageshow", event => event.persisted && location.reload());
