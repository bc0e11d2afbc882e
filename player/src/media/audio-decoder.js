// Decodes live audio as it arrives, for the playout worklet.

/** @import { AudioEvent } from "../messages.js" */

import { SAMPLE_RATE } from "./jitter-buffer.js";

/** The decoder conceals gaps of up to this many Opus packets. Its output has faded out by then. */
const MAX_CONCEALED_COUNT = 5;
/** The bits of an Opus packet's first byte that state its frames' duration and channels, but not their number. */
const OPUS_CONFIGURATION_MASK = 0xfc;

/**
 * Returns the mean of the channels of `audio` at `SAMPLE_RATE`.
 * @param {AudioData} audio
 */
function convertToMono(audio) {
  const { numberOfChannels, numberOfFrames, sampleRate } = audio;
  const [mono, plane] = [new Float32Array(numberOfFrames), new Float32Array(numberOfFrames)];
  for (let planeIndex = 0; planeIndex < numberOfChannels; planeIndex++) {
    audio.copyTo(plane, { planeIndex, format: "f32-planar" });
    plane.forEach((sample, index) => (mono[index] = (mono[index] ?? 0) + sample / numberOfChannels));
  }
  if (sampleRate === SAMPLE_RATE) {
    return mono;
  }
  const length = Math.round((numberOfFrames * SAMPLE_RATE) / sampleRate);
  return new Float32Array(length).map((_, index) => {
    const position = (index * numberOfFrames) / length;
    const before = mono[Math.floor(position)] ?? 0;
    return before + ((mono[Math.ceil(position)] ?? before) - before) * (position % 1);
  });
}

export class LiveAudioDecoder {
  /** The codec that the browser has refused, if it is the stream's. */
  unsupportedCodec = "";
  /** @type {AudioDecoder | undefined} */
  #decoder;
  #configText = "";
  /**
   * The packets in the decoder, whose own timestamps ignore gaps.
   * @type {{ timestamp: number, isConcealed: boolean }[]}
   */
  #pendingPackets = [];
  #lastTimestamp = NaN;
  #packetDurationUs = NaN;
  #port;

  /** @param {MessagePort} port The playout worklet's. */
  constructor(port) {
    this.#port = port;
  }

  /** @param {AudioEvent} packet */
  addPacket({ timestamp, config, data }) {
    const configText = JSON.stringify(config);
    if (configText !== this.#configText) {
      this.#closeDecoder();
      [this.#configText, this.unsupportedCodec] = [configText, ""];
    }
    // A decoder closes itself before it reports an error.
    if (this.unsupportedCodec || this.#decoder?.state === "closed" || data.length === 0) {
      return;
    }
    this.#decoder ??= this.#createDecoder(config);
    const missingCount = Math.round((timestamp - this.#lastTimestamp) / this.#packetDurationUs) - 1;
    if (config.codec === "opus" && missingCount <= MAX_CONCEALED_COUNT) {
      // WebCodecs has no call for concealment, but a packet with an empty frame has that effect (RFC 6716, 3.2.1).
      const emptyPacket = Uint8Array.of((data[0] ?? 0) & OPUS_CONFIGURATION_MASK);
      for (let index = missingCount; index > 0; index--) {
        this.#decodePacket(timestamp - index * this.#packetDurationUs, emptyPacket, true);
      }
    }
    this.#decodePacket(timestamp, data, false);
    this.#lastTimestamp = timestamp;
  }

  /** Ends the stream, and discards what has not been played. */
  discardMedia() {
    this.#closeDecoder();
    [this.#configText, this.unsupportedCodec] = ["", ""];
    this.#port.postMessage(undefined);
  }

  /**
   * @param {number} timestamp
   * @param {Uint8Array} data
   * @param {boolean} isConcealed
   */
  #decodePacket(timestamp, data, isConcealed) {
    this.#pendingPackets.push({ timestamp, isConcealed });
    this.#decoder?.decode(new EncodedAudioChunk({ type: "key", timestamp, data }));
  }

  /** @param {AudioDecoderConfig} config */
  #createDecoder(config) {
    const decoder = new AudioDecoder({
      output: (audio) => {
        const { timestamp, isConcealed } = this.#pendingPackets.shift() ?? { timestamp: 0, isConcealed: true };
        const samples = convertToMono(audio);
        this.#packetDurationUs = isConcealed ? this.#packetDurationUs : audio.duration;
        audio.close();
        this.#port.postMessage({ time: (timestamp * SAMPLE_RATE) / 1e6, samples, isConcealed }, [samples.buffer]);
      },
      error: async () => {
        this.#closeDecoder();
        if (!(await AudioDecoder.isConfigSupported(config)).supported && JSON.stringify(config) === this.#configText) {
          this.unsupportedCodec = config.codec;
        }
      },
    });
    decoder.configure(config);
    return decoder;
  }

  #closeDecoder() {
    if (this.#decoder?.state === "configured") {
      this.#decoder.close();
    }
    [this.#decoder, this.#pendingPackets, this.#lastTimestamp] = [undefined, [], NaN];
  }
}
