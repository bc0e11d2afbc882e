// A reporter's page: sets up or unlocks the desk, and then listens.

/** @import { PartyEvent } from "../call/messages.js" */
/** @import { methods } from "./worker.js" */

import { findObstacle } from "../call/states.js";
import { getElement, setShown, setText, takeFragment } from "../dom.js";
import { WorkerClient } from "../rpc.js";
import { fetchFile } from "../site.js";
import { deleteRecord, loadRecord, lockRecord } from "../storage.js";
import { InviteView } from "./invite-view.js";
import { Line } from "./line.js";
import { readRecordFile } from "./record-file.js";
import { STATE_TEXTS, describeError } from "./states.js";

const fragment = takeFragment();
/** @type {WorkerClient<typeof methods, PartyEvent>} */
const worker = new WorkerClient(new URL("worker.js", import.meta.url));
const invites = new InviteView(worker);
const line = new Line(worker, (id) => invites.getName(id));
const gate = getElement("gate", HTMLFormElement);

/** @param {string} name */
function showGate(name) {
  const [heading, explanation] = STATE_TEXTS[name] ?? [name, ""];
  document.body.dataset.state = name;
  setText("gate-heading", heading);
  setText("gate-explanation", explanation);
  const fields = {
    credential: name === "set-up",
    passphrase: ["set-up", "locked"].includes(name),
    repetition: name === "set-up",
  };
  for (const [id, isShown] of Object.entries(fields)) {
    setShown(`${id}-field`, isShown);
    getElement(id, HTMLInputElement).disabled = !isShown;
  }
  setShown("gate-buttons", fields.passphrase || name === "demo");
  setShown("forget", name === "locked");
  setShown("gate", true);
  setShown("call", false);
  gate.querySelector(/** @type {"input"} */ ("input:enabled"))?.focus();
}

/** Returns the state in which the desk starts. */
async function findFirstState() {
  const obstacle = await findObstacle();
  if (obstacle) {
    return obstacle;
  }
  const settings = await new Response(await fetchFile("settings.json")).json().catch(() => undefined);
  const callUrl = URL.parse(settings?.callUrl);
  // A page that strangers open must not share the origin that holds the credential.
  if (!callUrl || callUrl.origin === location.origin || callUrl.href.includes("#")) {
    return "no-settings";
  }
  invites.callUrl = callUrl.href;
  if (settings.isDemo && fragment) {
    return "demo";
  }
  if (!(await lockRecord())) {
    return "other-tab";
  }
  return loadRecord().then((record) => (record ? "locked" : "set-up"), String);
}

/** Throws the name of an error. */
async function openDesk() {
  const [passphrase, repetition] = ["passphrase", "repetition"].map((id) => getElement(id, HTMLInputElement).value);
  if (document.body.dataset.state === "demo") {
    const [credential = "", list = ""] = fragment.split("&");
    await worker.callMethod("openDemoDesk", credential, list);
  } else if (document.body.dataset.state === "locked") {
    const hasInvites = await worker.callMethod("unlockDesk", passphrase ?? "");
    setText("invite-notice", hasInvites ? "" : describeError("lost-list"));
  } else if (passphrase === repetition) {
    await worker.callMethod(
      "setUpDesk",
      await readRecordFile(getElement("credential", HTMLInputElement)),
      passphrase ?? "",
    );
    navigator.storage.persist();
  } else {
    throw "different-passphrases";
  }
}

gate.onsubmit = async (/** @type {Event} */ event) => {
  event.preventDefault();
  const button = getElement("unlock", HTMLButtonElement);
  button.disabled = true;
  setText("gate-notice", "");
  try {
    await Promise.all([line.panel.devices.startAudio(), openDesk()]);
  } catch (error) {
    return setText("gate-notice", describeError(error));
  } finally {
    button.disabled = false;
  }
  gate.reset();
  await invites.showInvites();
  await worker.callMethod("startListener");
  setShown("gate", false);
  setShown("call", true);
  setShown("lock", true);
  setShown("enable-notifications", globalThis.Notification?.permission === "default");
  getElement("heading", HTMLElement).focus();
};
getElement("forget", HTMLElement).onclick = async () => {
  if (
    confirm("Remove the credential and all invites from this browser? Without a backup, your sources need new links.")
  ) {
    await deleteRecord().then(() => showGate("set-up"), showGate);
  }
};
getElement("lock", HTMLElement).onclick = () => location.reload();
getElement("enable-notifications", HTMLElement).onclick = async () =>
  setShown("enable-notifications", (await Notification.requestPermission()) === "default");
worker.handleEvents = (events) => line.handleEvents(events);
worker.handleFailure = () => {
  line.panel.endCall();
  showGate("failed");
};

showGate("loading");
const firstState = await findFirstState();
if (document.body.dataset.state === "loading") {
  showGate(firstState);
}
