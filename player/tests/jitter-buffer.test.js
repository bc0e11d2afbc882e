// The jitter buffer in simulated time.

import assert from "node:assert/strict";
import { test } from "node:test";

import { JitterBuffer, SAMPLE_RATE } from "../src/media/jitter-buffer.js";

const MS = SAMPLE_RATE / 1000;
const QUANTUM_LENGTH = 128;
const TONE_HZ = 173;
const AMPLITUDE = 0.5;
/** Twice the greatest step between two samples of the tone. A greater one is a click. */
const MAX_STEP = (2 * AMPLITUDE * 2 * Math.PI * TONE_HZ) / SAMPLE_RATE;

/**
 * Plays a tone whose packets arrive in order, and describes each second of the output.
 * @param {number} secondCount
 * @param {(timeMs: number) => number | undefined} getArrivalMs Returns `undefined` for a lost packet.
 */
function playTone(secondCount, getArrivalMs) {
  const [buffer, output] = [new JitterBuffer(), new Float32Array(QUANTUM_LENGTH)];
  let [timeMs, arrivalMs, clock, previous] = [0, getArrivalMs(0), 0, 0];
  return Array.from({ length: secondCount }, () => {
    const { concealedLength } = buffer;
    let [maxStep, power] = [0, 0];
    for (const end = clock + SAMPLE_RATE; clock < end; clock += QUANTUM_LENGTH) {
      for (; (arrivalMs ?? 0) * MS <= clock; timeMs += 20, arrivalMs = getArrivalMs(timeMs)) {
        const time = timeMs * MS;
        const samples = new Float32Array(20 * MS).map(
          (_, index) => AMPLITUDE * Math.sin((2 * Math.PI * TONE_HZ * (time + index)) / SAMPLE_RATE),
        );
        if (arrivalMs !== undefined) {
          buffer.addPacket({ time, samples, isConcealed: false });
        }
      }
      buffer.renderSamples(output);
      for (const sample of output) {
        [maxStep, power, previous] = [Math.max(maxStep, Math.abs(sample - previous)), power + sample ** 2, sample];
      }
    }
    const concealedMs = (buffer.concealedLength - concealedLength) / MS;
    const powerShare = power / SAMPLE_RATE / (AMPLITUDE ** 2 / 2);
    return { delayMs: (clock - buffer.position) / MS, concealedMs, hasClick: maxStep > MAX_STEP, powerShare };
  });
}

test("the delay rises to the jitter, and falls after it without a click", () => {
  const getJitterMs = (/** @type {number} */ timeMs) => (timeMs > 3000 && timeMs < 10_000 ? (timeMs * 7919) % 150 : 0);
  const seconds = playTone(24, (timeMs) => timeMs + 20 + getJitterMs(timeMs));
  const description = JSON.stringify(seconds);
  assert.ok(
    [2, 23].every((index) => Number(seconds[index]?.delayMs) < 45),
    description,
  );
  assert.ok(
    seconds.slice(5).every(({ concealedMs, hasClick }) => concealedMs === 0 && !hasClick),
    description,
  );
});

test("a lost packet is concealed without a gap, a click or a lasting delay", () => {
  const seconds = playTone(6, (timeMs) => (timeMs % 500 === 480 ? undefined : timeMs + 20)).slice(1);
  const isConcealed = (/** @type {(typeof seconds)[0]} */ { concealedMs, hasClick, powerShare, delayMs }) =>
    concealedMs >= 30 && !hasClick && powerShare > 0.98 && delayMs < 45;
  assert.ok(seconds.every(isConcealed), JSON.stringify(seconds));
});

test("an outage fades to silence, and its backlog leaves no lasting delay", () => {
  const seconds = playTone(20, (timeMs) => (timeMs >= 2800 && timeMs < 4500 ? 4520 : timeMs + 20));
  const [powerShare, delayMs, finalDelayMs] = [seconds[3]?.powerShare, seconds[6]?.delayMs, seconds[19]?.delayMs];
  assert.ok(powerShare === 0 && Number(delayMs) < 150 && Number(finalDelayMs) < 45, JSON.stringify(seconds));
});

test("clocks that differ by 0.1% neither pile up delay nor keep running dry", () => {
  for (const rate of [0.999, 1.001]) {
    const seconds = playTone(100, (timeMs) => timeMs * rate + 20).slice(1);
    const isSteady = seconds.every(
      ({ delayMs, concealedMs }, index) => delayMs - (index + 2) * 1000 * (rate - 1) < 60 && concealedMs === 0,
    );
    assert.ok(isSteady, `${rate}: ${JSON.stringify(seconds)}`);
  }
});
