// Runs a source.

import { PartyHost } from "../call/party-host.js";
import { HAS_WEB_TRANSPORT } from "../driver.js";
import { exposeMethods } from "../rpc.js";
import { fetchFile, fetchManifest } from "../site.js";
import loadModule, { checkInvite, dialInvite } from "./module.js";

const host = new PartyHost();
const loading = fetchFile("source/module_bg.wasm").then((bytes) => loadModule({ module_or_path: bytes }));
let [invite, manifest] = ["", ""];

export const methods = {
  ...host.methods,
  /**
   * Returns whether `text` leads to a studio, and contacts no relay. Throws the name of a state if it cannot be dialed.
   * @param {string} text
   */
  async setInvite(text) {
    [manifest] = await Promise.all([fetchManifest(), loading]);
    const isStudio = checkInvite(text, manifest);
    invite = text;
    return isStudio;
  },
  dialInvite: () => host.setParty(dialInvite(invite, manifest, HAS_WEB_TRANSPORT)),
};
exposeMethods(methods);
