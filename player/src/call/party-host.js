// Runs either party of a call in a worker, with its codecs.

/** @import { Content } from "../media/video-encoder.js" */
/** @import { CallParty } from "../source/module.js" */
/** @import { CallStateEvent, PartyEvent } from "./messages.js" */

import { Driver } from "../driver.js";
import { LiveAudioDecoder } from "../media/audio-decoder.js";
import { synthesizeTone } from "../media/tones.js";
import { Uplink } from "../media/uplink.js";
import { CALL_PROFILE, PictureEncoder } from "../media/video-encoder.js";
import { postEvents } from "../rpc.js";
import { uplinkPlan } from "../tunnels.js";
import { FileTransfers } from "./file-transfers.js";
import { followManifest } from "./manifest-refresh.js";

/** No picture is captured while the link is this far behind. Skipping one before the encoder costs no keyframe. */
const MAX_BACKLOG_MS = 120;
/** A guest goes on air this long after the page has said so. It exceeds the delay of a microphone or a camera. */
const AIR_DELAY_US = 500_000;

export class PartyHost {
  videoProfile = CALL_PROFILE;
  /** Whether the worker plays the ring. It then also sounds while a dialog blocks the page. */
  playsRing = false;
  /**
   * Gets each event first. The call ignores one for which it returns false.
   * @type {(event: PartyEvent) => boolean}
   */
  filterEvent = () => true;
  /** @type {CallParty | undefined} */
  #party;
  /** @type {Driver<PartyEvent>} */
  #driver = new Driver((events) => this.#handleEvents(events));
  /** @type {FileTransfers | undefined} */
  #files;
  /**
   * It exists only while a call is connected, so nothing from before the answer is captured.
   * @type {Uplink | undefined}
   */
  #uplink;
  /** @type {MessagePort | undefined} */
  #capturePort;
  /** @type {MessagePort | undefined} */
  #playoutPort;
  /** @type {LiveAudioDecoder | undefined} */
  #audioDecoder;
  /** @type {Content | undefined} */
  #videoContent;
  #stateName = "";
  #callIndex = 0;

  /** What a `CallPanel` calls. */
  methods = {
    setAudioPorts: (/** @type {MessagePort} */ capturePort, /** @type {MessagePort} */ playoutPort) => {
      [this.#capturePort, this.#playoutPort] = [capturePort, playoutPort];
      this.#audioDecoder = new LiveAudioDecoder(playoutPort);
      playoutPort.onmessage = ({ data }) => postEvents([data]);
    },
    setVideo: (/** @type {Content | undefined} */ content) => {
      this.#videoContent = content;
      uplinkPlan.hasVideo = content !== undefined;
      this.#party?.setHasVideo(content !== undefined);
      this.#uplink?.setVideo(content);
    },
    addPicture: (/** @type {VideoFrame | undefined} */ frame) => {
      this.#uplink?.addPicture(frame);
      frame?.close();
    },
    requireKeyframe: () => this.runCommand((party) => party.requireKeyframe()),
    /** Another caller may have taken the line since the page learned of the call `callIndex`. */
    acceptCall: (/** @type {number} */ callIndex) =>
      this.runCommand((party) => callIndex === this.#callIndex && party.acceptCall()),
    hangUp: () => this.#endCall((party) => party.hangUp()),
    stop: () => this.#endCall((party) => party.stop()),
    /** Tells a studio that the page shows its `request`. */
    confirmOnAir: (/** @type {number} */ request) =>
      this.runCommand(
        (party) => this.#uplink && party.confirmOnAir(request, this.#uplink.getTimestampUs() + AIR_DELAY_US),
      ),
    sendText: (/** @type {string} */ text) => this.#runInCall((party) => party.sendText(text)),
    offerFile: (/** @type {File} */ file) => this.#runInCall(() => this.#files?.offerFile(file)),
    acceptFile: (/** @type {number} */ id) => this.runCommand((party) => party.acceptFile(id)),
    confirmText: (/** @type {number} */ id) => this.runCommand((party) => party.confirmText(id)),
    confirmFile: (/** @type {number} */ id) => this.runCommand((party) => party.confirmFile(id)),
    cancelFile: (/** @type {number} */ id) => this.runCommand((party) => party.cancelFile(id)),
  };

  constructor() {
    followManifest(
      () => this.#stateName,
      (manifest) => this.runCommand((party) => party.mergeManifest(manifest)),
    );
  }

  /** Makes a caller give up after a suspension, instead of dialing again with its devices open. */
  stopAfterSuspension() {
    this.#driver.onSuspension = () => {
      this.#stopMedia();
      this.#files?.close();
      // Even a hang-up would dial again, from whatever network the device is in by now.
      this.#party = this.#files = undefined;
      this.#driver.setClient(undefined);
      postEvents([{ type: "suspension" }]);
    };
  }

  /** @param {CallParty} party It replaces one whose call has ended. */
  setParty(party) {
    this.#stopMedia();
    this.#files?.close();
    this.#party = party;
    VideoDecoder.isConfigSupported({ codec: "vp8" }).then(({ supported }) => supported && this.#party?.acceptVp8());
    this.#files = new FileTransfers(party, () => this.#driver.scheduleTurn(0));
    this.#driver.setClient(party);
  }

  /**
   * Runs `command` if there is a party, and then a turn.
   * @template T
   * @param {(party: CallParty) => T} command
   */
  runCommand(command) {
    this.#driver.scheduleTurn(0);
    return this.#party && command(this.#party);
  }

  /**
   * @template T
   * @param {(party: CallParty) => T} command
   */
  #runInCall(command) {
    if (!this.#uplink) {
      throw "the call is not connected";
    }
    return this.runCommand(command);
  }

  /** @param {(party: CallParty) => void} command */
  #endCall(command) {
    this.#stopMedia();
    this.runCommand(command);
    // A page that is being closed may not get another turn.
    this.#driver.runTurn();
  }

  /** Discards the other party's sound that has not been played. */
  discardAudio() {
    this.#audioDecoder?.discardMedia();
  }

  /** @param {PartyEvent[]} events */
  #handleEvents(events) {
    const pageEvents = events.filter((event) => this.filterEvent(event) && this.#handleEvent(event));
    this.#files?.readRequest();
    // During a call, the page needs the ticks for its video.
    if (pageEvents.length > 0 || this.#uplink) {
      postEvents(pageEvents);
    }
  }

  /**
   * Returns whether the page needs `event` too.
   * @param {PartyEvent} event
   */
  #handleEvent(event) {
    switch (event.type) {
      case "audio":
        this.#audioDecoder?.addPacket(event);
        if (this.#audioDecoder?.unsupportedCodec) {
          postEvents([{ type: "unsupported", track: "audio", format: event.config.codec }]);
        }
        return false;
      case "keyframeRequest":
        this.#uplink?.requestKeyframe();
        return false;
      case "bitrate":
        this.#uplink?.setBitrate(event.bitsPerSecond);
        return true;
      case "audioBitrate":
        this.#uplink?.setAudioBitrate(event.bitsPerSecond);
        return false;
      case "incoming":
        event.callIndex = ++this.#callIndex;
        return true;
      case "callState":
        this.#handleState(event);
        return true;
      default:
        return this.#files?.handleEvent(event);
    }
  }

  /** @param {CallStateEvent} state */
  #handleState({ name, isEnded }) {
    if (this.playsRing && this.#stateName === "ringing") {
      this.discardAudio();
    }
    this.#stateName = name;
    // A call rings again if the reporter's desk has restarted.
    if (isEnded || name === "ringing") {
      this.#stopMedia();
    } else if (name === "connected" && !this.#uplink && this.#party && this.#capturePort) {
      this.#startMedia(this.#party, this.#capturePort);
    }
    this.#uplink?.setInterrupted(name !== "connected");
    if (this.playsRing && name === "ringing") {
      this.#playoutPort?.postMessage({ ringSamples: synthesizeTone("ring") });
    }
  }

  /**
   * @param {CallParty} party
   * @param {MessagePort} capturePort
   */
  #startMedia(party, capturePort) {
    this.#uplink = new Uplink(capturePort, {
      sendAudio: (timestampUs, packet, nominalLength) => {
        party.setAudioLength(nominalLength);
        party.sendAudio(timestampUs, packet);
        this.#driver.runTurn();
      },
      createVideoEncoder: (content) => {
        const encoder = new PictureEncoder(
          content,
          this.videoProfile,
          (...picture) => {
            if (!party.sendPicture(...picture)) {
              this.#uplink?.requestKeyframe();
            }
            this.#driver.runTurn();
          },
          () => postEvents([{ type: "videoFailure" }]),
        );
        encoder.requestVp8 = () => party.requestVp8();
        return encoder;
      },
      isBacklogged: () => party.getBacklogMs() > MAX_BACKLOG_MS,
      requestPicture: () => postEvents([{ type: "pictureRequest" }]),
    });
    this.methods.setVideo(this.#videoContent);
  }

  #stopMedia() {
    this.#uplink?.close();
    this.#uplink = undefined;
    this.discardAudio();
  }
}
