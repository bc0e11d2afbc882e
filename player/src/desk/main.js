// A reporter's page: sets up or unlocks the desk, and then listens.

/** @import { PartyEvent } from "../call/messages.js" */
/** @import { methods } from "./worker.js" */

import { CredentialGate } from "../credential/gate.js";
import { getElement, setShown } from "../dom.js";
import { WorkerClient } from "../rpc.js";
import { InviteView } from "./invite-view.js";
import { Line } from "./line.js";
import { STATE_TEXTS, describeError } from "./states.js";

/** @type {WorkerClient<typeof methods, PartyEvent>} */
const worker = new WorkerClient(new URL("worker.js", import.meta.url));
const invites = new InviteView(worker);
const line = new Line(worker, (id) => invites.getName(id));
invites.hasCall = () => line.hasCall;
const gate = new CredentialGate(worker, {
  stateTexts: STATE_TEXTS,
  describeError,
  removalQuestion:
    "Remove the credential and all invites from this browser? Without a backup, your sources need new links.",
  startAudio: () => line.panel.devices.startAudio(),
  async handleOpened(hasReadableInvites) {
    invites.callUrl = gate.callUrl;
    invites.isTrial = document.body.dataset.state === "demo";
    await invites.showInvites(hasReadableInvites ? "" : describeError("lost-list"));
    await worker.callMethod("startListener");
    setShown("enable-notifications", globalThis.Notification?.permission === "default");
  },
});

getElement("enable-notifications", HTMLElement).onclick = async () =>
  setShown("enable-notifications", (await Notification.requestPermission()) === "default");
worker.handleEvents = (events) => line.handleEvents(events);
worker.handleFailure = () => {
  line.handleEvents([{ type: "callState", name: "lost", isEnded: true }]);
  gate.showFailure("calls");
};

await gate.showFirstState();
