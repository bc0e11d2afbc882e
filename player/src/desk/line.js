// An open desk's line: it rings, and the reporter accepts or declines.

/** @import { CallStateEvent, PartyEvent } from "../call/messages.js" */
/** @import { PartyWorker } from "../call/panel.js" */

import { CallPanel, formatDuration } from "../call/panel.js";
import { addExposureListener, isExposed, setTitle } from "../media/exposure.js";
import { CallLog } from "./call-log.js";
import { STATE_TEXTS } from "./states.js";

/** The listener has ended in these states. */
const FINAL_STATES = ["access-expired", "credential-revoked", "foreign", "failed"];

export class Line {
  /** @type {{ invite: string, name: string, index: number, isAccepted: boolean, isDeclined: boolean } | undefined} */
  #call;
  /** It is empty until the desk is open, and the page then shows the state of its gate. */
  #stateName = "";
  /** @type {Notification | undefined} */
  #notification;
  #log = new CallLog();
  #getInviteName;

  /**
   * @param {PartyWorker} worker
   * @param {(id: string) => string} getInviteName
   */
  constructor(worker, getInviteName) {
    this.#getInviteName = getInviteName;
    this.panel = new CallPanel(worker);
    this.panel.setConversationShareable(true);
    this.panel.onDeviceChange = () => this.#showState();
    this.panel.onConnect = async () => {
      const call = this.#call;
      if (call && (await this.panel.prepareDevices()) && call === this.#call) {
        worker.callMethod("acceptCall", call.index);
      }
    };
    this.panel.onHangUp = () => {
      if (this.#call) {
        this.#call.isDeclined = !this.#call.isAccepted;
      }
      worker.callMethod("hangUp");
    };
    this.#log.onChange = () => this.#updateTitle();
    addExposureListener(() => this.#showState());
    addEventListener("focus", () => {
      this.#log.unseenCount = 0;
      this.#updateTitle();
    });
  }

  /** Whether a call rings or is connected. */
  get hasCall() {
    return this.#call !== undefined;
  }

  /** @param {PartyEvent[]} events */
  handleEvents(events) {
    for (const event of events) {
      this.panel.handleEvent(event);
      if (event.type === "incoming") {
        this.#log.removeBusyCaller(event.invite);
        this.#call = {
          invite: event.invite,
          name: this.#getInviteName(event.invite),
          index: event.callIndex,
          isAccepted: false,
          isDeclined: false,
        };
      } else if (event.type === "busyCaller") {
        const isNew = this.#log.recordBusyCaller(event.invite, this.#getInviteName(event.invite));
        if (isNew && this.panel.isConnected) {
          this.panel.devices.audio?.playTone("second-caller");
        }
      } else if (event.type === "callState") {
        this.#handleState(event);
      }
    }
    this.panel.advancePlayback();
  }

  /** @param {CallStateEvent} state */
  #handleState({ name, isEnded }) {
    const call = this.#call;
    this.#stateName = name;
    this.#log.setOnline(isEnded || ["waiting", "ringing", "connected"].includes(name));
    this.#notification?.close();
    if (isEnded) {
      if (call && !call.isAccepted && !call.isDeclined && name === "busy") {
        // The caller's attempt has run out just as it got the line, and a waiting one dials again.
        this.#log.recordBusyCaller(call.invite, call.name);
      } else if (call) {
        const duration = formatDuration(performance.now() - this.panel.connectionTime);
        /** @type {Record<string, string | undefined>} */
        const outcomes = { lost: `Cut off after ${duration}`, "refused-input": STATE_TEXTS[name]?.join(". ") };
        const outcome = outcomes[name] ?? `Talked for ${duration}`;
        const isMissed = !call.isAccepted && !call.isDeclined;
        const messages = this.panel.chat.takeMessages();
        this.#log.addEntry(call.name, call.isAccepted ? outcome : isMissed ? "Missed" : "Declined", isMissed, messages);
      }
      this.#call = undefined;
      this.panel.endCall();
    } else if (call && name === "connected") {
      call.isAccepted = true;
    } else if (call && !call.isAccepted) {
      this.#notifyReporter();
    }
    this.#showState();
  }

  /** The system keeps notifications, so they have no name. */
  #notifyReporter() {
    const isAllowed = globalThis.Notification?.permission === "granted" && !isExposed();
    if (this.#stateName === "ringing" && !document.hasFocus() && isAllowed) {
      try {
        this.#notification = new Notification("A source is calling", { requireInteraction: true });
        this.#notification.onclick = () => focus();
      } catch {
        // Android allows notifications only from a service worker.
      }
    }
  }

  #showState() {
    const [name, call] = [this.#stateName, this.#call];
    // The source does not know the name of their invite.
    const callerName = isExposed() ? "A source" : `${call?.name}`;
    /** @type {typeof STATE_TEXTS} */
    const callTexts = {
      ringing: [`${callerName} is calling`, "They do not hear or see you until you accept."],
      connected: [callerName, "Connected, and end-to-end encrypted."],
    };
    // The end of a call is followed at once by the line's next state.
    const texts = callTexts[name] ?? STATE_TEXTS[name];
    if (texts) {
      const hangUp = call && (call.isAccepted ? "Hang up" : "Decline");
      const connect = name === "ringing" ? "Accept" : "";
      this.panel.showState(name, texts, {
        connect,
        hangUp,
        hasDevices: !FINAL_STATES.includes(name),
        subject: call?.index,
      });
    }
    this.#updateTitle();
  }

  /** The browser's history keeps titles, so they have no name. */
  #updateTitle() {
    const missedText = this.#log.unseenCount > 0 ? `(${this.#log.unseenCount}) ` : "";
    const isOffline = !this.#call && this.#stateName !== "waiting";
    setTitle(this.#stateName === "ringing" ? "☎ Incoming call" : `${missedText}Desk${isOffline ? " (offline)" : ""}`);
  }
}
