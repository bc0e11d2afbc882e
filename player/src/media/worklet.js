// The two ends of the audio thread. Their ports lead to the worker, so that a busy or hidden page delays no audio.

/* global AudioWorkletProcessor, registerProcessor */

import { JitterBuffer, SAMPLE_RATE } from "./jitter-buffer.js";

const PACKET_LENGTH = SAMPLE_RATE / 50;
const REPORT_INTERVAL_QUANTA = 32;

/** Posts its input in packets of 20 ms, from a message of `true` to one of `false`. Without an input it posts silence. */
class CaptureProcessor extends AudioWorkletProcessor {
  /** @type {Float32Array | undefined} */
  #packet;
  #length = 0;

  constructor() {
    super();
    this.port.onmessage = ({ data: isEnabled }) => {
      this.#packet = isEnabled ? new Float32Array(PACKET_LENGTH) : undefined;
      this.#length = 0;
    };
  }

  /**
   * @param {Float32Array[][]} inputs
   * @param {Float32Array[][]} outputs
   */
  process(inputs, outputs) {
    const input = inputs[0]?.[0] ?? outputs[0]?.[0] ?? [];
    for (let index = 0; this.#packet && index < input.length; index++) {
      this.#packet[this.#length++] = input[index] ?? 0;
      if (this.#length === PACKET_LENGTH) {
        this.port.postMessage(this.#packet);
        this.#length = 0;
      }
    }
    return true;
  }
}

/**
 * Plays the packets that it is sent, and posts its state. A message of `undefined` discards the stream, and one with
 * `ringSamples` repeats those instead, until the next message.
 */
class PlayoutProcessor extends AudioWorkletProcessor {
  /** @type {JitterBuffer | undefined} */
  #buffer;
  /** @type {{ samples: Float32Array, position: number } | undefined} */
  #ring;
  #quantumCount = 0;

  constructor() {
    super();
    this.port.onmessage = ({ data }) => {
      this.#ring = data?.ringSamples && { samples: data.ringSamples, position: 0 };
      const packet = this.#ring ? undefined : data;
      this.#buffer = packet && (this.#buffer ?? new JitterBuffer());
      this.#buffer?.addPacket(packet);
    };
  }

  /**
   * @param {Float32Array[][]} _inputs
   * @param {Float32Array[][]} outputs
   */
  process(_inputs, outputs) {
    const output = outputs[0]?.[0];
    const ring = this.#ring;
    if (ring && output) {
      output.forEach((_, index) => (output[index] = ring.samples[ring.position++ % ring.samples.length] ?? 0));
    } else if (this.#buffer && output) {
      this.#buffer.renderSamples(output);
      if (++this.#quantumCount % REPORT_INTERVAL_QUANTA === 0) {
        const { position, delay, playedLength, concealedLength } = this.#buffer;
        const [positionMs, delayMs, playedMs, concealedMs] = [position, delay, playedLength, concealedLength].map(
          (length) => (length * 1000) / SAMPLE_RATE,
        );
        this.port.postMessage({ type: "playout", positionMs, delayMs, playedMs, concealedMs });
      }
    }
    return true;
  }
}

registerProcessor("capture", CaptureProcessor);
registerProcessor("playout", PlayoutProcessor);
