// What both call pages say about the site, the browser and the relays: a heading, and what it means or what to do.

import { MAX_AUDIO_BITRATE, createAudioConfig } from "../media/audio-encoder.js";

/** @typedef {Record<string, [string, string]>} StateTexts */

export const TELL_OPERATOR = "Please tell the organization that runs this site.";

/** @type {StateTexts} */
export const COMMON_TEXTS = {
  loading: ["Loading", ""],
  connecting: ["Connecting", "Looking for a server."],
  reconnecting: ["Reconnecting", "The other side cannot be heard. Still trying."],
  "refused-input": [
    "The other side sent a file in place of live media",
    "This page cannot keep it, and has ended the call. Ask them to send it with --send-file.",
  ],
  unreachable: ["No server answers", "Check your internet connection. Still trying."],
  "relays-full": ["The servers are full", "Still trying."],
  "relays-refuse": ["The servers refuse access", "Check this device’s date and time. Still trying."],
  incompatible: ["This page is out of date", `Open it again. If that does not help: ${TELL_OPERATOR}`],
  "no-manifest": ["This site is not set up", `The file “manifest” is missing or invalid. ${TELL_OPERATOR}`],
  "no-gateway": ["Calls are not available in browsers", `No relay accepts browsers. ${TELL_OPERATOR}`],
  "insecure-page": ["This page is not encrypted", "It must be opened with https://."],
  framed: ["This page is inside another one", "That page could mislead you. Open this one in a tab of its own."],
  "unsupported-browser": [
    "This browser cannot make calls",
    "It lacks WebCodecs or WebAssembly. Use a current Chrome, Edge or Firefox on a computer, or Chrome on Android.",
  ],
  failed: ["This page has failed", "No call is connected. Check your internet connection, and open the page again."],
};

/** Returns the state that explains why this page cannot call here, if it cannot. */
export async function findObstacle() {
  if (top !== self) {
    return "framed";
  }
  if (!isSecureContext) {
    return "insecure-page";
  }
  const names = ["WebAssembly", "AudioEncoder", "AudioDecoder", "VideoFrame", "VideoDecoder", "AudioWorkletNode"];
  const isSupported =
    names.every((name) => name in globalThis) &&
    "mediaDevices" in navigator &&
    (await AudioEncoder.isConfigSupported(createAudioConfig(MAX_AUDIO_BITRATE))).supported;
  return isSupported ? undefined : "unsupported-browser";
}
