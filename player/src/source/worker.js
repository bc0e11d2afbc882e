// Runs a source.

import { PartyHost } from "../call/party-host.js";
import { HAS_WEB_TRANSPORT } from "../driver.js";
import { exposeMethods, postEvents } from "../rpc.js";
import { fetchFile, fetchManifest } from "../site.js";
import loadModule, { checkInvite, dialInvite } from "./module.js";

const host = new PartyHost();
host.stopAfterSuspension();
const loading = fetchFile("source/module_bg.wasm").then((bytes) => loadModule({ module_or_path: bytes }));
let manifest = "";

export const methods = {
  ...host.methods,
  /**
   * Returns whether `invite` leads to a studio, and contacts no relay. Throws the name of a state if it cannot be dialed.
   * @param {string} invite
   */
  async checkInvite(invite) {
    [manifest] = await Promise.all([fetchManifest(), loading]);
    return checkInvite(invite, manifest);
  },
  /**
   * @param {string} invite
   * @param {number} dialIndex
   */
  dialInvite(invite, dialIndex) {
    const party = dialInvite(invite, manifest, HAS_WEB_TRANSPORT);
    postEvents([{ type: "dial", dialIndex }]);
    host.setParty(party);
  },
};
exposeMethods(methods);
