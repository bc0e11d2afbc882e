// The one guest: their link, their call, and whether they are on air.

/** @import { DeviceControls } from "../call/device-controls.js" */
/** @import { CallStateEvent, PartyEvent } from "../call/messages.js" */
/** @import { StudioWorker } from "./main.js" */
/** @import { AirEvent } from "./messages.js" */
/** @import { Session } from "./session.js" */

import { ChatView } from "../call/chat-view.js";
import { guardButton } from "../call/click-guard.js";
import { PeerPlayback } from "../call/peer-playback.js";
import { LinkView } from "../credential/link-view.js";
import { createElement, getElement, setShown, setText } from "../dom.js";
import { isExposed } from "../media/exposure.js";
import { STATE_TEXTS, describeError } from "./states.js";

const INVITE_DAY_COUNT = 7;

export class GuestView {
  /** The URL of the sources' page. */
  callUrl = "";
  /** Whether the studio sends its program or is about to, whether the audience gets it, and whether a reload can resume. */
  #program = { isRequested: false, isOnAir: false, canResume: false };
  /** The name in the current link, if there is one. */
  #name = "";
  #inviteId = "";
  #expiryMs = Infinity;
  #isListening = false;
  #stateName = "connecting";
  /** @type {{ index: number, isConnected: boolean } | undefined} */
  #call;
  #air = { isRequested: false, startTimestampUs: Infinity };
  #canvas = getElement("picture", HTMLCanvasElement);
  #nameField = getElement("invite-name", HTMLInputElement);
  #link = new LinkView(() => getElement("guest-heading", HTMLElement).focus());
  #playback;
  #worker;
  #devices;

  /**
   * @param {StudioWorker} worker
   * @param {DeviceControls} devices
   */
  constructor(worker, devices) {
    this.#worker = worker;
    this.#devices = devices;
    this.chat = new ChatView(worker);
    this.#playback = new PeerPlayback(this.#canvas, () => worker.callMethod("requireKeyframe"));
    this.#playback.video.drawsWhenHidden = true;
    getElement("invite-form", HTMLFormElement).onsubmit = (event) => {
      event.preventDefault();
      this.#changeInvite(this.#nameField.value.trim());
    };
    guardButton(getElement("revoke-link", HTMLElement), () => this.#changeInvite(undefined));
    guardButton(
      getElement("admit", HTMLElement),
      () => this.#call && worker.callMethod("acceptCall", this.#call.index),
    );
    guardButton(
      getElement("hang-up", HTMLElement),
      () => (this.#setOnAir(false), worker.callMethod("hangUp")),
      () => this.#call?.isConnected ?? false,
    );
    guardButton(
      getElement("put-on-air", HTMLElement),
      () => this.#setOnAir(!this.#air.isRequested),
      () => this.#air.isRequested,
    );
    addEventListener("beforeunload", (event) => this.#call?.isConnected && event.preventDefault());
    // A guest's page rings again when a reloaded studio returns, unless it was told of an end.
    addEventListener("pagehide", () => this.#program.canResume || worker.callMethod("stop"));
  }

  /** Returns the guest's picture if it was captured on air. */
  getAiredPicture() {
    const isAired = this.#playback.hasPicture && this.#playback.video.drawnTimestamp >= this.#air.startTimestampUs;
    return isAired ? this.#canvas : undefined;
  }

  /**
   * @param {Session["mode"]} mode
   * @param {boolean} isOnAir
   */
  setProgram(mode, isOnAir) {
    this.#program = { isRequested: mode === "live", isOnAir, canResume: mode !== "idle" };
    this.#updateTone();
  }

  /** Listens for the holder of the stored link, and for those of revoked ones, who are told so. */
  async loadInvite() {
    const rows = await this.#worker.callMethod("listInvites");
    const hasRevokedInvite = await this.#worker.callMethod("hasRevokedInvite");
    const { id = "", name = "", expiryMs = Infinity } = rows.find((row) => row.expiryMs > Date.now()) ?? {};
    if (id !== this.#inviteId) {
      this.#discardConversation();
    }
    [this.#inviteId, this.#name, this.#expiryMs] = [id, name, expiryMs];
    if ((this.#name || hasRevokedInvite) && !this.#isListening) {
      this.#isListening = true;
      await this.#worker.callMethod("startListener");
    }
    this.updateView();
  }

  /** @param {PartyEvent | AirEvent} event */
  handleEvent(event) {
    switch (event.type) {
      case "air":
        return (this.#air = event);
      case "incoming":
        return (this.#call = { index: event.callIndex, isConnected: false });
      case "callState":
        return this.#handleState(event);
      case "pictureRequest":
        return this.#worker.callMethod("addPicture", this.#devices.capturePicture());
      default:
        return "id" in event ? this.chat.handleEvent(event) : this.#playback.handleEvent(event);
    }
  }

  advancePlayback() {
    this.#playback.advancePlayback();
  }

  updateView() {
    const [call, focused] = [this.#call, document.activeElement];
    const isConnected = call?.isConnected ?? false;
    const isOnAir = this.#air.startTimestampUs < Infinity;
    getElement("guest", HTMLElement).dataset.air = isOnAir ? "on" : "off";
    setText("guest-name", this.#name);
    setText("guest-state", this.#describeState(isOnAir));
    setText("guest-notice", isConnected ? this.#playback.describeProblem(this.#stateName === "connected") : "");
    setText("put-on-air", this.#air.isRequested ? "Take off air" : "Put on air");
    setText("hang-up", isConnected ? "Hang up" : "Decline");
    // Whoever has the link may call, so a click is for one call.
    getElement("admit", HTMLElement).dataset.meaning = String(call?.index);
    setShown("picture", this.#playback.hasPicture);
    setShown("invite-form", !this.#name);
    setShown("revoke-link", this.#name !== "" && !call);
    setShown("admit", this.#stateName === "ringing");
    setShown("hang-up", call !== undefined);
    setShown("put-on-air", isConnected && this.#program.isOnAir);
    setShown("safety", isConnected);
    if (this.#hasExpiredLink()) {
      this.#link.showLink("", "");
    }
    if (focused?.closest("#guest [hidden]")) {
      getElement("guest-heading", HTMLElement).focus();
    }
  }

  #hasExpiredLink() {
    return !this.#call && this.#expiryMs <= Date.now();
  }

  /** @param {boolean} isOnAir */
  #describeState(isOnAir) {
    if (!this.#name) {
      return "One guest can join from a link, with nothing to install.";
    }
    if (this.#hasExpiredLink()) {
      return "Their link has expired. Revoke it to create a new one.";
    }
    const advice = isExposed() ? "Their messages are hidden while you share." : "Use the messages.";
    const offAirText = this.#program.isRequested
      ? `Off air. They hear you. You do not hear them, since your microphone could pass it on. ${advice}`
      : "Off air. You hear each other.";
    const airText = isOnAir ? "On air." : "Going on air as soon as their page has told them.";
    /** @type {Record<string, string>} */
    const texts = {
      waiting: "Not here yet.",
      ringing: "Calling. They do not hear or see you until you let them in.",
      connected: this.#air.isRequested ? airText : offAirText,
      reconnecting: `${isOnAir ? "On air, but their" : "Their"} connection is interrupted. Still trying.`,
    };
    return texts[this.#stateName] ?? STATE_TEXTS[this.#stateName]?.join(". ") ?? "";
  }

  /** @param {boolean} isOnAir */
  #setOnAir(isOnAir) {
    // No further picture may follow the click.
    this.#air = { isRequested: isOnAir, startTimestampUs: Infinity };
    this.#worker.callMethod("setOnAir", isOnAir);
    this.updateView();
  }

  /** @param {string | undefined} name Of the new link, which replaces all others. */
  async #changeInvite(name) {
    setText("invite-notice", "");
    this.#link.showLink("", "");
    try {
      for (const row of await this.#worker.callMethod("listInvites")) {
        await this.#worker.callMethod("revokeInvite", row.name);
      }
      if (name !== undefined) {
        const invite = await this.#worker.callMethod("createInvite", name, INVITE_DAY_COUNT);
        this.#link.showLink(name, `${this.callUrl}#${invite}`);
        this.#nameField.value = "";
      }
    } catch (error) {
      setText("invite-notice", describeError(error));
    }
    await this.loadInvite();
  }

  /** Removes the messages and the draft of the current invite. An unsaved file stays, with its sender's name. */
  #discardConversation() {
    for (const message of this.chat.takeMessages()) {
      const link = message.querySelector("a.unsaved");
      if (link instanceof HTMLAnchorElement) {
        const [sender, fileName] = [createElement("bdi", {}, this.#name), createElement("bdi", {}, link.download)];
        const label = createElement("p", {}, "From ", sender, ": ", fileName);
        // The row keeps its buttons and its state, so that the saved file can be removed.
        message.replaceChildren(label, ...message.querySelectorAll(":scope > :is(small, .buttons)"));
        message.className = "";
        getElement("unsaved-files", HTMLElement).append(message);
      }
    }
  }

  /** @param {CallStateEvent} state */
  #handleState({ name, isEnded, safetyCode }) {
    this.#stateName = name;
    if (isEnded) {
      this.#call = undefined;
      this.#playback.discardMedia();
      this.chat.setConnected(false);
    } else if (safetyCode && this.#call) {
      this.#call.isConnected = true;
      this.#link.showLink("", "");
      this.chat.setConnected(true);
      setText("safety-code", safetyCode);
    }
    this.#updateTone();
    this.updateView();
  }

  /** The microphone would pass the ring on to the audience. */
  #updateTone() {
    this.#devices.audio?.playTone(this.#stateName === "ringing" && !this.#program.isRequested ? "ring" : undefined);
  }
}
