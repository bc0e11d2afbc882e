// The events of a studio. crates/web/src/studio/event.rs defines those that come from the WebAssembly module.

import type { PartyEvent } from "../call/messages.js";

export type PublisherStateEvent = {
  type: "publisherState";
  name: string;
  isEnded: boolean;
  incarnationNumber?: number;
};

export type PublisherEvent =
  | PublisherStateEvent
  | { type: "carrier"; name: string }
  | { type: "keyframeRequest" }
  | { type: "question" }
  | { type: "captionResult"; captionId: number; isSent: boolean }
  | { type: "bitrate"; bitsPerSecond: number };

export type StatusReport = {
  uplink?: { relay: string; health: string; loss: number; roundTripMs: number; backlogMs: number };
  byteCount: number;
  /** `renditionCounts` is by number, and at 0 has the viewers without video. */
  audience?: { viewerCount: number; stalledCount: number; renditionCounts: number[] };
  queuedQuestionCount: number;
  needsDistributors: boolean;
};

/** `asker` is the bytes of a subscriber's pseudonym. */
export type Question = { asker: number[]; text: string };

export type RenditionRow = { number: number; width: number; height: number; bitrate: number };

/** The worker sends it once a second while it has a publisher. */
export type StatusEvent = StatusReport & {
  type: "status";
  stateName: string;
  carrier: string;
  renditions: RenditionRow[];
};

/** From `startTimestampUs` on, the guest's media is on air. It is `Infinity` until the guest has confirmed. */
export type AirEvent = { type: "air"; isRequested: boolean; startTimestampUs: number };

export type StudioEvent =
  | PartyEvent
  | PublisherStateEvent
  | StatusEvent
  | AirEvent
  | { type: "question" }
  | { type: "programPictureRequest" }
  | { type: "programVideoFailure" };
