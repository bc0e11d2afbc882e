// The messages between the WebAssembly module, the worker and the page. crates/web/src/event.rs defines the same events.

export type Bytes = Uint8Array<ArrayBuffer>;

/** `timestamp` is the presentation time in microseconds. */
export type AudioEvent = { type: "audio"; timestamp: number; config: AudioDecoderConfig; data: Bytes };
/** Exactly the keyframes have a `codec`. `decodeTimestamp` is the decoding time in microseconds. */
export type VideoEvent = {
  type: "video";
  timestamp: number;
  decodeTimestamp: number;
  rendition: number;
  codec?: string;
  isResumption?: boolean;
  data: Bytes;
};

/** `startTime` is a Unix time in milliseconds. */
export type InfoEvent = {
  type: "info";
  title: string;
  startTime?: number;
  acceptsQuestions: boolean;
  shownQuestion?: string;
};
/** Without a `timestamp`, which is a presentation time in microseconds, it is shown at once. */
export type CaptionEvent = { type: "caption"; text: string; timestamp?: number; durationMs: number };

export type TunnelEvent =
  | { type: "open"; tunnel: number; url: string; certificateHashes: Bytes[] }
  | { type: "send"; tunnel: number; message: Bytes }
  | { type: "close"; tunnel: number };

export type PageEvent =
  | AudioEvent
  | VideoEvent
  | InfoEvent
  | CaptionEvent
  | { type: "incarnation" }
  | { type: "question"; state: string }
  | { type: "state"; name: string; isFinal: boolean }
  | { type: "carrier"; name: string }
  | { type: "relay"; address: string }
  | { type: "renditions"; numbers: number[] }
  | { type: "tracks"; hasAudio: boolean; hasVideo: boolean }
  | { type: "gap"; frameCount: number }
  | { type: "unsupported"; track: "audio" | "video" | "stream"; format: string };

export type Command =
  | { type: "start"; ticket: string }
  | { type: "setMaxRendition"; rendition: number | undefined }
  | { type: "requireKeyframe" }
  | { type: "setZone"; zone: string | undefined }
  | { type: "ask"; text: string }
  | { type: "leave" };

export type PictureStatistics = {
  receivedPictureCount: number;
  decodedPictureCount: number;
  shownPictureCount: number;
  decoderErrorCount: number;
};

/** Totals since the page was loaded. */
export type Statistics = PictureStatistics & {
  relay: string;
  carrier: string;
  missingFrameCount: number;
  receivedAudioCount: number;
  decodedAudioCount: number;
  playedAudioCount: number;
};
