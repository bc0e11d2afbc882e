// The lasting warnings of an open credential: its expiry, and a change of its invites that is not stored.

/** @import { WorkerClient } from "../rpc.js" */
/** @import { CredentialStore } from "./store.js" */

import { getElement, setText } from "../dom.js";

/** As in the commands' warnings. */
const EXPIRY_WARNING_PERIOD_MS = 30 * 24 * 3_600_000;
const EXPIRY_CHECK_INTERVAL_MS = 3_600_000;
const MARKUP = /* HTML */ `
  <p id="save-notice" class="notice" role="alert"></p>
  <p id="expiry-notice" class="notice" role="status"></p>
`;
const UNSAVED_TEXT =
  "Keep this tab open until this warning is gone. Closing it would undo the last changes to your links, including a revocation.";

/** @param {number} expiryMs */
function showExpiry(expiryMs) {
  const time = new Date(expiryMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
  const text = `Your credential expires on ${time}, and all your links with it. Ask your organization for a new one.`;
  setText("expiry-notice", expiryMs < Date.now() + EXPIRY_WARNING_PERIOD_MS ? text : "");
}

/**
 * Shows the warnings after the element #invite-notice, for the lifetime of the page.
 * @param {Pick<WorkerClient<CredentialStore["methods"], never>, "callMethod">} worker
 */
export async function showCredentialNotices(worker) {
  getElement("invite-notice", HTMLElement).insertAdjacentHTML("afterend", MARKUP);
  const expiryMs = await worker.callMethod("getCredentialExpiryMs");
  showExpiry(expiryMs);
  setInterval(showExpiry, EXPIRY_CHECK_INTERVAL_MS, expiryMs);

  let hasUnsavedChange = false;
  addEventListener("beforeunload", (event) => hasUnsavedChange && event.preventDefault());
  for (;;) {
    hasUnsavedChange = await worker.callMethod("waitForSaveState", hasUnsavedChange);
    setText("save-notice", hasUnsavedChange ? UNSAVED_TEXT : "");
    if (!hasUnsavedChange) {
      setText("invite-notice", "");
    }
  }
}
