// Runs a publisher in a worker, with its encoders.

/** @import { Content } from "../media/video-encoder.js" */
/** @import { AirGate } from "./air-gate.js" */
/** @import { PublisherEvent, PublisherStateEvent, Question, StatusReport } from "./messages.js" */
/** @import { Publisher } from "./module.js" */

import { followManifest } from "../call/manifest-refresh.js";
import { Driver } from "../driver.js";
import { Uplink } from "../media/uplink.js";
import { postEvents } from "../rpc.js";
import { connector } from "../tunnels.js";
import { BitrateBudget } from "./bitrate-budget.js";
import { RenditionEncoder } from "./renditions.js";

const STATUS_INTERVAL_MS = 1000;
const END_POLL_INTERVAL_MS = 50;
/** A stopped publisher has closed its links by this time. */
const END_TIMEOUT_MS = 3000;
/** The roster reports a channel as free 1 s after its publisher's end. So one that is not by this time has one. */
const VACANCY_TIMEOUT_MS = 2500;
/** No picture is captured while the link is this far behind. It exceeds the time for a keyframe of each rendition. */
const MAX_BACKLOG_MS = 500;
const STATES_WITHOUT_ROSTER = ["starting", "paused"];

export class BroadcastHost {
  /** @type {Publisher | undefined} */
  #publisher;
  /** @type {Driver<PublisherEvent>} */
  #driver = new Driver((events) => this.#handleEvents(events));
  /** @type {PublisherStateEvent} */
  #state = { type: "publisherState", name: "ended", isEnded: true };
  /** When the publisher became a standby, until the page is told. */
  #standbyTime = Infinity;
  #statusTime = 0;
  #carrier = "";
  #hasProgram = false;
  /**
   * They exist only while the editor is live, so nothing from before is captured.
   * @type {{ uplink: Uplink, budget: BitrateBudget } | undefined}
   */
  #program;
  /** @type {RenditionEncoder | undefined} */
  #video;
  /** @type {Content | undefined} */
  #videoContent;
  /** @type {MessagePort | undefined} */
  #mixPort;
  /** @type {Map<number, (isSent: boolean) => void>} */
  #captionCallbacks = new Map();
  #gate;

  /** What the page calls. */
  methods = {
    setMixPort: (/** @type {MessagePort} */ port) => void (this.#mixPort = port),
    setProgramVideo: (/** @type {Content | undefined} */ content) => {
      [this.#videoContent, this.#video] = [content, undefined];
      this.#publisher?.setHasVideo(content !== undefined);
      this.#program?.uplink.setVideo(content);
    },
    addProgramPicture: (/** @type {VideoFrame | undefined} */ frame) => {
      this.#program?.uplink.addPicture(frame);
      frame?.close();
    },
    /** Sends the media as soon as the publisher has the channel. */
    startProgram: () => this.#setHasProgram(!this.#state.isEnded),
    setInfo: (/** @type {Parameters<Publisher["setInfo"]>} */ ...info) =>
      this.runCommand((publisher) => publisher.setInfo(...info)),
    sendCaption: (/** @type {string} */ text, /** @type {number} */ durationMs) => this.#sendCaption(text, durationMs),
    listQuestions: () => /** @type {Question[]} */ (this.#publisher?.listQuestions() ?? []),
    confirmQuestion: (/** @type {Question} */ { asker, text }) =>
      this.runCommand((publisher) => publisher.confirmQuestion(Uint8Array.from(asker), text)),
    setMuted: (/** @type {Question["asker"]} */ asker, /** @type {boolean} */ isMuted) =>
      this.runCommand((publisher) => publisher.setMuted(Uint8Array.from(asker), isMuted)),
    takeOver: () => this.runCommand((publisher) => publisher.takeOver()),
    endBroadcast: () => this.#endBroadcast(),
  };

  /** @param {AirGate} gate */
  constructor(gate) {
    this.#gate = gate;
    this.#driver.onSuspension = () => {
      this.#setHasProgram(false);
      postEvents([{ type: "suspension" }]);
    };
    followManifest(
      () => this.#state.name,
      (manifest) => this.runCommand((publisher) => publisher.mergeManifest(manifest)),
    );
  }

  /** @param {Publisher} publisher It replaces one that has ended. */
  setPublisher(publisher) {
    this.#setHasProgram(false);
    this.#captionCallbacks.forEach((callback) => callback(false));
    this.#captionCallbacks.clear();
    this.#publisher = publisher;
    this.#statusTime = performance.now() + STATUS_INTERVAL_MS;
    this.#driver.setClient(publisher);
  }

  /**
   * Runs `command` if there is a publisher, and then a turn.
   * @template T
   * @param {(publisher: Publisher) => T} command
   */
  runCommand(command) {
    this.#driver.scheduleTurn(0);
    return this.#publisher && command(this.#publisher);
  }

  /**
   * Returns whether a relay has confirmed a frame with the caption, which is repeated for `durationMs`.
   * @param {string} text
   * @param {number} durationMs
   * @returns {Promise<boolean>}
   */
  #sendCaption(text, durationMs) {
    if (this.#state.name !== "live") {
      throw "the broadcast is interrupted";
    }
    const id = Number(this.runCommand((publisher) => publisher.sendCaption(text, durationMs)));
    return new Promise((resolve) => this.#captionCallbacks.set(id, resolve));
  }

  /** Stops the media at once. Returns whether a relay has confirmed the end, and whether the roster has. */
  async #endBroadcast() {
    this.#setHasProgram(false);
    this.runCommand((publisher) => publisher.stop());
    const [publisher, deadline] = [this.#publisher, performance.now() + END_TIMEOUT_MS];
    const result = { isConfirmed: false, isRecorded: false };
    while (publisher && publisher === this.#publisher && performance.now() < deadline) {
      [result.isConfirmed, result.isRecorded] = [!publisher.hasUnconfirmedEnd(), !publisher.hasUnrecordedEnd()];
      if (result.isConfirmed && result.isRecorded) {
        break;
      }
      await new Promise((resolve) => setTimeout(resolve, END_POLL_INTERVAL_MS));
    }
    return result;
  }

  /** @param {boolean} hasProgram */
  #setHasProgram(hasProgram) {
    if (!hasProgram) {
      this.#program?.uplink.close();
      [this.#program, this.#video] = [undefined, undefined];
    }
    this.#hasProgram = hasProgram;
    this.#gate.setHasProgram(hasProgram);
  }

  /** @param {PublisherEvent[]} events */
  #handleEvents(events) {
    events.forEach((event) => this.#handleEvent(event));
    const [now, publisher, port] = [performance.now(), this.#publisher, this.#mixPort];
    if (!publisher || this.#state.isEnded) {
      return;
    }
    if (now >= this.#standbyTime + VACANCY_TIMEOUT_MS) {
      this.#standbyTime = Infinity;
      postEvents([{ ...this.#state, name: "occupied" }]);
    }
    if (this.#hasProgram && !this.#program && this.#state.name === "live" && now >= this.#gate.silenceTime && port) {
      this.#startProgram(publisher, port);
    }
    if (now >= this.#statusTime) {
      this.#statusTime = now + STATUS_INTERVAL_MS;
      /** @type {StatusReport} */
      const report = publisher.getStatus();
      const isBacklogged = (report.uplink?.backlogMs ?? 0) > MAX_BACKLOG_MS;
      this.#program?.uplink.setBitrate(this.#program.budget.updateBitrate(now, isBacklogged, report.uplink?.loss));
      postEvents([
        {
          ...report,
          type: "status",
          stateName: this.#state.name,
          carrier: this.#carrier,
          renditions: this.#video?.listRenditions() ?? [],
        },
      ]);
    }
  }

  /** @param {PublisherEvent} event */
  #handleEvent(event) {
    switch (event.type) {
      case "keyframeRequest":
        return this.#program?.uplink.requestKeyframe();
      case "question":
        return postEvents([event]);
      case "captionResult":
        this.#captionCallbacks.get(event.captionId)?.(event.isSent);
        return this.#captionCallbacks.delete(event.captionId);
      case "bitrate":
        return this.#program?.budget.recordEstimate(performance.now(), event.bitsPerSecond);
      case "carrier":
        return (this.#carrier = event.name);
      case "publisherState":
        this.#state = event;
        connector.setRequiredUrls(
          STATES_WITHOUT_ROSTER.includes(event.name) ? (this.#publisher?.listRosterUrls() ?? []) : [],
        );
        this.#standbyTime = event.name === "standby" ? performance.now() : Infinity;
        if (event.isEnded) {
          this.#setHasProgram(false);
          this.#driver.hasTicks = false;
        }
        return postEvents([event]);
    }
  }

  /**
   * @param {Publisher} publisher
   * @param {MessagePort} port
   */
  #startProgram(publisher, port) {
    const budget = new BitrateBudget(performance.now());
    const uplink = new Uplink(port, {
      sendAudio: (timestampUs, packet) => {
        budget.recordOutput(packet.length);
        publisher.sendAudio(timestampUs, packet);
        this.#driver.scheduleTurn(0);
      },
      createVideoEncoder: (content) =>
        (this.#video = new RenditionEncoder(content, {
          sendPicture: (timestampUs, encodings) => {
            for (const { rendition, isKeyframe, data } of encodings) {
              budget.recordOutput(data.length);
              publisher.addRendition(rendition, timestampUs, isKeyframe, data);
            }
            publisher.sendPicture();
            this.#driver.scheduleTurn(0);
          },
          stopRendition: (rendition) => publisher.stopRendition(rendition),
          handleFailure: () => postEvents([{ type: "programVideoFailure" }]),
        })),
      isBacklogged: () => publisher.getBacklogMs() > MAX_BACKLOG_MS,
      requestPicture: () => postEvents([{ type: "programPictureRequest" }]),
    });
    this.#program = { uplink, budget };
    uplink.setBitrate(budget.bitrate);
    this.methods.setProgramVideo(this.#videoContent);
  }
}
