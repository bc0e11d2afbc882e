// Encodes the capture worklet's packets as Opus at a constant rate, since varying sizes would reveal speech.

import { AudioClock, PACKET_DURATION_US } from "./audio-clock.js";
import { SAMPLE_RATE } from "./jitter-buffer.js";

export const MAX_AUDIO_BITRATE = 32_000;
/** An encoder that is 1 s behind drops its queue, since a packet's age counts from when it is sealed (P4). */
const MAX_PENDING_COUNT = 50;

/**
 * @param {number} bitrate
 * @returns {AudioEncoderConfig}
 */
export function createAudioConfig(bitrate) {
  const opus = { frameDuration: PACKET_DURATION_US, application: "voip", usedtx: false };
  return { codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1, bitrate, bitrateMode: "constant", opus };
}

/**
 * Returns the bytes of `chunk`.
 * @param {EncodedAudioChunk | EncodedVideoChunk} chunk
 */
export function copyChunk(chunk) {
  const bytes = new Uint8Array(chunk.byteLength);
  chunk.copyTo(bytes);
  return bytes;
}

/** The audio of one call or broadcast. Its samples are the clock of all its tracks. */
export class MicrophoneEncoder {
  /** It applies once the encoder is idle. */
  bitrate = MAX_AUDIO_BITRATE;
  #configuredBitrate = 0;
  #clock = new AudioClock(performance.now());
  /**
   * The timestamps and the nominal lengths of the packets in the encoder. Its own timestamps differ between browsers.
   * @type {[number, number][]}
   */
  #pendingPackets = [];
  #encoder;
  #handlePacket;
  #port;

  /**
   * Starts the capture at `port`.
   * @param {MessagePort} port
   * @param {(timestampUs: number, packet: Uint8Array, nominalLength: number) => void} handlePacket
   */
  constructor(port, handlePacket) {
    this.#handlePacket = handlePacket;
    this.#encoder = this.#createEncoder();
    this.#port = port;
    port.onmessage = ({ data }) => this.#encodeSamples(data);
    port.postMessage(true);
  }

  /** Returns the timestamp of what is captured now. */
  getTimestampUs() {
    return this.#clock.getTimestampUs(performance.now());
  }

  close() {
    this.#port.postMessage(false);
    this.#port.onmessage = () => {};
    if (this.#encoder.state !== "closed") {
      this.#encoder.close();
    }
  }

  #createEncoder() {
    return new AudioEncoder({
      output: (chunk) => {
        const [timestampUs, nominalLength] = this.#pendingPackets.shift() ?? [chunk.timestamp, chunk.byteLength];
        this.#handlePacket(timestampUs, copyChunk(chunk), nominalLength);
      },
      error: reportError,
    });
  }

  /** @param {Float32Array<ArrayBuffer>} data */
  #encodeSamples(data) {
    // An encoder closes itself after an error, and when the browser reclaims it.
    if (this.#encoder.state === "closed") {
      [this.#encoder, this.#configuredBitrate, this.#pendingPackets] = [this.#createEncoder(), 0, []];
    }
    const format = "f32-planar";
    const [timestamp, numberOfFrames] = [this.#clock.addPacket(performance.now()), data.length];
    const audio = new AudioData({
      format,
      sampleRate: SAMPLE_RATE,
      numberOfChannels: 1,
      numberOfFrames,
      timestamp,
      data,
    });
    const pendingCount = this.#pendingPackets.length;
    if ((this.bitrate !== this.#configuredBitrate && pendingCount === 0) || pendingCount >= MAX_PENDING_COUNT) {
      this.#pendingPackets = [];
      // Unlike a new configuration alone, a reset adds no packet of the encoder's look-ahead.
      this.#encoder.reset();
      this.#encoder.configure(createAudioConfig((this.#configuredBitrate = this.bitrate)));
    }
    this.#pendingPackets.push([timestamp, Math.ceil((this.#configuredBitrate * PACKET_DURATION_US) / 8e6)]);
    this.#encoder.encode(audio);
    audio.close();
  }
}
