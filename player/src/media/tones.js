// The signal tones.

import { SAMPLE_RATE } from "./jitter-buffer.js";

const TONE_GAIN = 0.15;
/** Each is a period in seconds, and notes as a frequency, a start and a duration. */
export const TONES = {
  ring: {
    period: 2.5,
    isRepeated: true,
    notes: [
      [659, 0, 0.25],
      [784, 0.25, 0.25],
      [659, 0.6, 0.25],
      [784, 0.85, 0.4],
    ],
  },
  ringback: { period: 4, isRepeated: true, notes: [[425, 0, 1]] },
  "second-caller": {
    period: 0.5,
    isRepeated: false,
    notes: [
      [440, 0, 0.15],
      [440, 0.3, 0.15],
    ],
  },
  connected: {
    period: 0.3,
    isRepeated: false,
    notes: [
      [523, 0, 0.12],
      [784, 0.12, 0.18],
    ],
  },
  ended: {
    period: 0.3,
    isRepeated: false,
    notes: [
      [523, 0, 0.12],
      [392, 0.12, 0.18],
    ],
  },
};

/**
 * Returns one period of the tone `name`.
 * @param {keyof TONES} name
 */
export function synthesizeTone(name) {
  const { period, notes } = TONES[name];
  const samples = new Float32Array(period * SAMPLE_RATE);
  for (const [frequency = 0, start = 0, duration = 0] of notes) {
    for (let index = 0, length = duration * SAMPLE_RATE; index < length; index++) {
      const envelope = Math.sin((Math.PI * index) / length) ** 0.25;
      samples[Math.round(start * SAMPLE_RATE) + index] =
        TONE_GAIN * envelope * Math.sin((2 * Math.PI * frequency * index) / SAMPLE_RATE);
    }
  }
  return samples;
}
