// The events of a call party. crates/web/src/call/event.rs defines those that come from the WebAssembly module.

import type { Bytes, PageEvent } from "../messages.js";

export type CallStateEvent = { type: "callState"; name: string; isEnded: boolean; safetyCode?: string };

/** `id` is odd for what the other party sends. */
export type ChatEvent =
  | { type: "text"; id: number; text: string }
  | { type: "fileOffer"; id: number; name: string; length: number }
  | { type: "fileData"; id: number; data: Bytes }
  | { type: "fileVerified"; id: number }
  | { type: "progress"; id: number; length: number }
  /** The worker adds `file` to a received one. */
  | { type: "completed"; id: number; file?: Blob }
  | { type: "failed"; id: number; failure: ChatFailure };

/** The worker replaces "cancelled" by "unreadable" or "no-room" where it has aborted a file. */
type ChatFailure = "cancelled" | "peer-cancelled" | "peer-failed" | "damaged" | "call-ended" | "unreadable" | "no-room";

/** The state of the jitter buffer. `positionMs` is the timestamp that it plays. */
export type PlayoutEvent = {
  type: "playout";
  positionMs: number;
  delayMs: number;
  playedMs: number;
  concealedMs: number;
};

export type PartyEvent =
  | PageEvent
  | CallStateEvent
  | ChatEvent
  | PlayoutEvent
  /** The worker adds `callIndex`, which counts a reporter's calls. */
  | { type: "incoming"; invite: string; callIndex: number }
  /** From a source's worker. The events after it belong to the page's attempt `dialIndex`. */
  | { type: "dial"; dialIndex: number }
  /** The device was suspended, and the worker has stopped its call or its program. */
  | { type: "suspension" }
  | { type: "busyCaller"; invite: string }
  /** From a studio to its guest, who answers with the timestamp from which its media may be broadcast. */
  | { type: "airState"; request: number; isOnAir: boolean }
  | { type: "airConfirmation"; request: number; startTimestampUs: number }
  | { type: "keyframeRequest" }
  | { type: "bitrate"; bitsPerSecond: number }
  | { type: "audioBitrate"; bitsPerSecond: number }
  | { type: "pictureRequest" }
  | { type: "videoFailure" };
