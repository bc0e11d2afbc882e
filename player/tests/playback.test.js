// Playback on a simulated clock, with fake decoders.

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  FakeAudioContext,
  FakeVideoDecoder,
  PACKET_DURATION_MS,
  Simulation,
  createPacket,
  createPicture,
} from "./simulation.js";

/** @import { VideoEvent } from "../src/messages.js" */

const DURATION_MS = 40_000;

/**
 * Plays `arrivals` until 5 s after the last. Returns the clock and the presentation time of each drawn picture.
 * @param {{ arrivalMs: number, frame: VideoEvent }[]} arrivals
 */
function listDrawnPictures(arrivals) {
  const simulation = new Simulation();
  for (const { arrivalMs, frame } of arrivals) {
    simulation.advanceUntil(arrivalMs);
    simulation.playback.addFrame(frame);
  }
  simulation.advanceUntil(simulation.now + 5000);
  return simulation.pictures;
}

/**
 * Plays both tracks for `DURATION_MS`. From `changeMs` on, their timestamps have the given offsets.
 * @param {{ changeMs: number, audioOffsetMs?: number, videoOffsetMs?: number, channelCount?: number }} change
 */
function playTracks({ changeMs, audioOffsetMs = 0, videoOffsetMs = 0, channelCount = 1 }) {
  const simulation = new Simulation();
  for (let now = 0; now < DURATION_MS; now += PACKET_DURATION_MS) {
    const [time, hasChanged] = [10_000_000 + now, now >= changeMs];
    simulation.advanceUntil(now);
    simulation.playback.addFrame(hasChanged ? createPacket(time + audioOffsetMs, channelCount) : createPacket(time));
    const videoTime = hasChanged ? time + videoOffsetMs : time;
    simulation.playback.addFrame(createPicture(videoTime, videoTime, now % 2000 === 0));
  }
  return simulation;
}

/** @param {number[]} times */
function findMaxGap(times) {
  return Math.max(...[...times, DURATION_MS].map((time, index) => time - (times[index - 1] ?? 0)));
}

test("the picture follows the sound although WebKitGTK's output timestamps lie in the future", (context) => {
  const getTimestamp = () => ({ contextTime: performance.now() / 1000, performanceTime: 2 * performance.now() });
  context.mock.method(FakeAudioContext.prototype, "getOutputTimestamp", getTimestamp);
  const gapMs = findMaxGap(playTracks({ changeMs: 0 }).pictures.map(({ drawMs }) => drawMs));
  assert.ok(gapMs < 500, `the video has a gap of ${gapMs} ms`);
});

test("both tracks keep playing if their timestamps are unrelated or jump", () => {
  const offsetsMs = [-3_600_000, -22_000, 22_000, 3_600_000];
  const changes = [
    ...offsetsMs.flatMap((offsetMs) => [{ audioOffsetMs: offsetMs }, { videoOffsetMs: offsetMs }]),
    ...[...offsetsMs, -3000, 3000].map((offsetMs) => ({ audioOffsetMs: offsetMs, videoOffsetMs: offsetMs })),
  ];
  // At the start, at a keyframe, and within a GOP.
  for (const change of [0, 10_000, 10_500].flatMap((changeMs) => changes.map((change) => ({ changeMs, ...change })))) {
    const simulation = playTracks(change);
    const gapsMs = [simulation.listAudioStarts(), simulation.pictures.map(({ drawMs }) => drawMs)].map(findMaxGap);
    assert.ok(Math.max(...gapsMs) < 500, `audio and video have gaps of ${gapsMs} ms with ${JSON.stringify(change)}`);
  }
});

test("tracks that arrive seconds apart play in synchrony", () => {
  for (const videoOffsetMs of [-8000, -1400, 0, 2000]) {
    const simulation = playTracks({ changeMs: 0, videoOffsetMs });
    const drawMs = simulation.pictures.find(({ presentationMs }) => presentationMs === 10_020_000)?.drawMs;
    const errorMs = Number(drawMs) - Number(simulation.listAudioStarts()[20_000 / PACKET_DURATION_MS]);
    assert.ok(Math.abs(errorMs) <= 40, `the picture is ${errorMs} ms late with an offset of ${videoOffsetMs} ms`);
  }
});

test("a change of the audio format loses no packet", () => {
  const simulation = playTracks({ changeMs: 10_000, channelCount: 2 });
  simulation.advanceUntil(DURATION_MS + 1000);
  assert.equal(simulation.listAudioStarts().length, DURATION_MS / PACKET_DURATION_MS);
});

test("a change of the audio format within a burst of packets leaves no gap", () => {
  const [burstMs, changeMs] = [200, 10_180];
  for (const [channelCount, sampleRate] of [
    [2, 48_000],
    [1, 44_100],
    [2, 16_000],
  ]) {
    const simulation = new Simulation();
    for (let time = 0; time < DURATION_MS; time += PACKET_DURATION_MS) {
      simulation.advanceUntil(time - (time % burstMs));
      simulation.playback.addFrame(time < changeMs ? createPacket(time) : createPacket(time, channelCount, sampleRate));
    }
    simulation.advanceUntil(DURATION_MS + 1000);
    const starts = simulation.listAudioStarts().sort((first, second) => first - second);
    const gapMs = Math.max(...starts.slice(1).map((start, index) => start - Number(starts[index])));
    assert.deepEqual([starts.length, Math.round(gapMs)], [DURATION_MS / PACKET_DURATION_MS, PACKET_DURATION_MS]);
  }
});

test("gapless audio whose timestamps have jitter is played whole", () => {
  const simulation = new Simulation();
  for (let index = 0; index < 500; index++) {
    simulation.now = 1 + index * PACKET_DURATION_MS;
    simulation.playback.audio.addPacket(createPacket(simulation.now + ((index * 7) % 16)));
    simulation.runTasks();
    simulation.playback.audio.advance(simulation.now - 100, simulation.now);
  }
  assert.equal(simulation.listAudioStarts().length, 500);
});

test("B-frames that are reordered by seconds are all drawn, also after a restart of the encoder", () => {
  const presentationIndices = [0, 4, 2, 1, 3, 7, 5, 6];
  for (const intervalMs of [1000, 2000]) {
    const arrivals = [...presentationIndices, ...presentationIndices].map((presentationIndex, index) => ({
      arrivalMs: index * intervalMs,
      frame: createPicture((presentationIndex + 2) * intervalMs, (index % 8) * intervalMs, presentationIndex === 0),
    }));
    arrivals.slice(8).forEach((arrival) => (arrival.arrivalMs += 5000));
    const drawnIndices = listDrawnPictures(arrivals).map((picture) => picture.presentationMs / intervalMs - 2);
    const expectedIndices = [...presentationIndices.keys()];
    // The first picture is also drawn before it is due.
    assert.deepEqual(drawnIndices, [0, ...expectedIndices, ...expectedIndices]);
  }
});

test("the picture continues when an encoder catches up by more than the queue holds", () => {
  for (const { intervalMs, stallMs, gopLength } of [
    { intervalMs: 16, stallMs: 12_000, gopLength: 120 },
    { intervalMs: 16, stallMs: 10_000, gopLength: 500 },
    { intervalMs: 40, stallMs: 60_000, gopLength: 50 },
  ]) {
    const resumeMs = 60_000 + stallMs;
    const arrivals = Array.from({ length: (resumeMs + 25_000) / intervalMs }, (_, index) => {
      const timeMs = index * intervalMs;
      const frame = createPicture(timeMs, timeMs, index % gopLength === 0);
      return { arrivalMs: timeMs < 60_000 ? timeMs : Math.max(timeMs, resumeMs), frame };
    });
    const pictures = listDrawnPictures(arrivals).filter(({ drawMs }) => drawMs >= resumeMs);
    const gapsMs = pictures.map(({ drawMs }, index) => drawMs - (pictures[index - 1]?.drawMs ?? resumeMs));
    const maxGapMs = Math.max(...gapsMs);
    assert.ok(pictures.length > 0 && maxGapMs < 500, `no picture for ${maxGapMs} ms after a stall of ${stallMs} ms`);
  }
});

test("a backlog of recovery points is skipped to the keyframe that the viewer has prepared", () => {
  // The viewer gets the request while `delayCount` further pictures are on their way. The longer burst overflows twice.
  for (const { burstCount, delayCount } of [
    { burstCount: 400, delayCount: 0 },
    { burstCount: 700, delayCount: 0 },
    { burstCount: 900, delayCount: 250 },
    { burstCount: 1500, delayCount: 10 },
  ]) {
    const simulation = new Simulation();
    /** @type {[number[], number[]]} */
    const [requestIndices, entryIndices] = [[-delayCount], []];
    let [index, isRequired] = [0, false];
    simulation.playback.video.requireKeyframe = () => void requestIndices.push(index);
    for (; index < burstCount + 600; index++) {
      simulation.advanceUntil(index < 60 || index >= 60 + burstCount ? index * 16 : (60 + burstCount) * 16);
      const isKeyframe = index % 120 === 0;
      while (Number(requestIndices[0]) + delayCount <= index) {
        requestIndices.shift();
        isRequired = true;
      }
      if (isKeyframe || !isRequired) {
        const keyframe = isKeyframe && { codec: "avc1.64001f", isResumption: isRequired };
        simulation.playback.addFrame({ ...createPicture(index * 16, index * 16, false), ...keyframe });
        entryIndices.push(...(isRequired ? [index] : []));
        isRequired = false;
      }
    }
    const decodedIndices = FakeVideoDecoder.decodedTimestamps.map((timestamp) => timestamp / 16_000);
    const startIndices = decodedIndices.filter((value, position) => value - 1 !== decodedIndices[position - 1]);
    assert.deepEqual(
      startIndices.filter((value) => !entryIndices.includes(value)),
      [],
      `a burst of ${burstCount} pictures`,
    );
    assert.ok(Number(simulation.pictures.at(-1)?.presentationMs) > (60 + burstCount) * 16);
  }
});

test("a stream of recovery points continues within a GOP of a stall of the page", () => {
  const [intervalMs, gopLength, stallIndex] = [20, 50, 3001];
  // A stall that ends 2 s before has left its backlog in the queue.
  for (const [stallMs = 0, earlierMs = 0] of [[7000], [11_000], [20_000], [9000, 9000]]) {
    const [simulation, endIndex] = [new Simulation(), stallIndex + stallMs / intervalMs];
    const earlierEndIndex = stallIndex - 100;
    let isRequired = true;
    simulation.playback.video.requireKeyframe = () => void (isRequired = true);
    for (let index = 0; index < endIndex + 1500; index++) {
      // The worker has passed these on before the page runs again.
      const isEarlier = index >= earlierEndIndex - earlierMs / intervalMs && index < earlierEndIndex;
      const isBacklog = isEarlier || (index >= stallIndex && index < endIndex);
      if (isBacklog) {
        simulation.now = (isEarlier ? earlierEndIndex : endIndex) * intervalMs;
        simulation.playback.advance();
      } else {
        simulation.advanceUntil(index * intervalMs);
      }
      /** @type {[boolean, boolean]} */
      const [isKeyframe, isAwaited] = [index % gopLength === 0, isRequired && !isBacklog];
      if (isKeyframe || !isAwaited) {
        isRequired &&= !isAwaited;
        const keyframe = isKeyframe && { codec: "avc1.64001f", isResumption: isAwaited };
        simulation.playback.addFrame({ ...createPicture(index * intervalMs, index * intervalMs, false), ...keyframe });
      }
    }
    const drawTimes = simulation.pictures.map(({ drawMs }) => drawMs).filter((time) => time >= endIndex * intervalMs);
    const gapsMs = drawTimes.map((time, index) => time - (drawTimes[index - 1] ?? endIndex * intervalMs));
    const maxGapMs = Math.max(...gapsMs);
    assert.ok(gapsMs.length > 0 && maxGapMs < 1500, `no picture for ${maxGapMs} ms after a stall of ${stallMs} ms`);
  }
});

test("audio waits for a decoder that is up to 2 s late, and returns to its delay afterwards", () => {
  for (const decodingMs of [300, 1500, 5000]) {
    const simulation = new Simulation();
    for (let now = 0; now < 60_000; now += PACKET_DURATION_MS) {
      simulation.audioDecodingMs = now >= 5000 && now < 30_000 ? decodingMs : 0;
      simulation.advanceUntil(now);
      simulation.playback.addFrame(createPacket(now));
      assert.ok(now < 1000 || now - simulation.playback.position < 2500, `the delay at ${now} ms is too long`);
    }
    const playedCount = simulation.listAudioStarts().filter((timeMs) => timeMs >= 10_000 && timeMs < 30_000).length;
    assert.ok(decodingMs > 2000 || playedCount > 900, `${playedCount} packets played with decodingMs ${decodingMs}`);
    const delayMs = simulation.now - simulation.playback.position;
    assert.ok(delayMs < 500, `delayMs is ${delayMs} after decodingMs ${decodingMs}`);
  }
});

test("a packet that the decoder holds through a gap does not raise the delay", () => {
  for (const [gapEndMs, endMs] of /** @type {const} */ ([
    [6500, 7000],
    [8000, 10_000],
  ])) {
    const simulation = new Simulation();
    for (let now = 0; now < endMs; now += PACKET_DURATION_MS) {
      simulation.advanceUntil(now);
      simulation.audioDecodingMs = now >= 5000 && now < gapEndMs ? Infinity : 0;
      if (now <= 5000 || now >= gapEndMs) {
        simulation.playback.addFrame(createPacket(now));
      }
    }
    const delayMs = simulation.now - simulation.playback.position;
    assert.ok(delayMs < 500, `delayMs is ${delayMs} with gapEndMs ${gapEndMs}`);
  }
});

test("a decoder with half of the stream's rate keeps playing its share", () => {
  const simulation = Object.assign(new Simulation(), { audioOutputIntervalMs: 2 * PACKET_DURATION_MS });
  for (let now = 0; now < 60_000; now += PACKET_DURATION_MS) {
    simulation.advanceUntil(now);
    simulation.playback.addFrame(createPacket(now));
  }
  const playedCount = simulation.listAudioStarts().filter((timeMs) => timeMs >= 40_000).length;
  assert.ok(playedCount > 400, `${playedCount} of 1000 packets played`);
  assert.ok(simulation.now - simulation.playback.position < 2500);
});
