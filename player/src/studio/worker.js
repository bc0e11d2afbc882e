// Runs a studio: its publisher and its guest's line, under one credential.

/** @import { PartyEvent } from "../call/messages.js" */

import { PartyHost } from "../call/party-host.js";
import { CredentialStore } from "../credential/store.js";
import { HAS_WEB_TRANSPORT } from "../driver.js";
import { exposeMethods, postEvents } from "../rpc.js";
import { fetchFile } from "../site.js";
import { AirGate } from "./air-gate.js";
import { BroadcastHost } from "./broadcast-host.js";
import loadModule, { Publisher, exportKey, openStudio, resumeStudio } from "./module.js";

/** The guest's picture of the editor shares the uplink and the CPU with the broadcast. */
const MAX_RETURN_BITRATE = 150_000;

const line = new PartyHost();
const gate = new AirGate({
  tellGuest: (request, isOnAir) => line.runCommand((party) => party.sendAirState(request, isOnAir)),
  discardAudio: () => line.discardAudio(),
  tellPage: (event) => postEvents([event]),
});
line.videoProfile = { ...line.videoProfile, maxBitrate: MAX_RETURN_BITRATE };
line.filterEvent = (/** @type {PartyEvent} */ event) => gate.filterEvent(event, performance.now());
const broadcast = new BroadcastHost(gate);
const loading = fetchFile("studio/module_bg.wasm").then((bytes) => loadModule({ module_or_path: bytes }));
const store = new CredentialStore(line, loading, (credential, secret, manifest) =>
  typeof secret === "string" ? openStudio(credential, secret, manifest) : resumeStudio(credential, secret, manifest),
);

/** Each throws the name of a state. */
export const methods = {
  ...line.methods,
  ...store.methods,
  ...broadcast.methods,
  /** Takes the channel once its broadcast has ended, or at once from this studio's incarnation `predecessorNumber`. */
  startPublisher: (/** @type {number | undefined} */ predecessorNumber) =>
    broadcast.setPublisher(new Publisher(store.desk, predecessorNumber, HAS_WEB_TRANSPORT)),
  exportKey: () => exportKey(store.desk),
  sealNotes: (/** @type {string} */ text) => store.desk.sealNotes(text),
  openNotes: (/** @type {string} */ sealed) => store.desk.openNotes(sealed),
  setOnAir: (/** @type {boolean} */ isOnAir) => gate.setOnAir(isOnAir),
};
exposeMethods(methods);
