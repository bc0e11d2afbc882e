// The page's audio: the microphone into the capture worklet, the playout worklet into the speaker, and signal tones.

import { SAMPLE_RATE } from "./jitter-buffer.js";
import { TONES, synthesizeTone } from "./tones.js";

/** The level meter shows the range from this level to full scale. */
const MIN_LEVEL_DB = -60;

export class AudioGraph {
  /** @type {AudioContext & { setSinkId?(id: string): Promise<void> }} */
  context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: "interactive" });
  #input = new AnalyserNode(this.context, { fftSize: 1024, channelCount: 1, channelCountMode: "explicit" });
  /** @type {MediaStreamAudioSourceNode | undefined} */
  #microphone;
  /** @type {AudioBufferSourceNode | undefined} */
  #tone;
  /** @type {AudioWorkletNode | undefined} */
  #playout;

  /** Whether the context does not run although the worklets have started. */
  get isStopped() {
    return this.#playout !== undefined && this.context.state !== "running";
  }

  /** Starts the worklets, and returns their ports for the worker. */
  async startWorklets() {
    await this.context.audioWorklet.addModule(new URL("worklet.js", import.meta.url));
    this.#playout = new AudioWorkletNode(this.context, "playout", { numberOfInputs: 0, outputChannelCount: [1] });
    this.#playout.connect(this.context.destination);
    return { capturePort: this.#createCapture().port, playoutPort: this.#playout.port };
  }

  /** Returns the port of a second capture, of the microphone together with the playout. The worklets must have started. */
  createMixPort() {
    const capture = this.#createCapture();
    this.#playout?.connect(capture);
    return capture.port;
  }

  #createCapture() {
    const capture = new AudioWorkletNode(this.context, "capture", { outputChannelCount: [1] });
    this.#input.connect(capture);
    // A browser may skip a node that leads nowhere. The capture's output is silent.
    capture.connect(this.context.destination);
    return capture;
  }

  /** @param {MediaStreamTrack | undefined} track */
  setMicrophone(track) {
    if (track !== this.#microphone?.mediaStream.getTracks()[0]) {
      this.#microphone?.disconnect();
      this.#microphone = track && this.context.createMediaStreamSource(new MediaStream([track]));
      this.#microphone?.connect(this.#input);
    }
  }

  /** @param {string} deviceId Empty for the default speaker. */
  async setSpeaker(deviceId) {
    await this.context.setSinkId?.(deviceId);
    // It stays pending while the browser allows no sound.
    this.context.resume().catch(() => {});
  }

  /**
   * Waits until the context has rendered `durationMs`. Unlike a timer, it is not throttled in a background tab.
   * @param {number} durationMs
   */
  waitForRendering(durationMs) {
    const silence = new ConstantSourceNode(this.context, { offset: 0 });
    silence.connect(this.context.destination);
    silence.start();
    silence.stop(this.context.currentTime + durationMs / 1000);
    return new Promise((resolve) => (silence.onended = () => resolve(silence.disconnect())));
  }

  /** Returns the microphone's peak level, from 0 to 1. */
  getLevel() {
    const samples = new Float32Array(this.#input.fftSize);
    this.#input.getFloatTimeDomainData(samples);
    return Math.max(0, 1 - (20 * Math.log10(Math.max(0, ...samples))) / MIN_LEVEL_DB);
  }

  /**
   * Replaces the current tone. A repeated one needs no timer, so it also plays in a background tab.
   * @param {keyof TONES | undefined} name
   */
  playTone(name) {
    this.#tone?.stop();
    this.#tone = undefined;
    if (!name) {
      return;
    }
    const samples = synthesizeTone(name);
    const buffer = new AudioBuffer({ length: samples.length, sampleRate: SAMPLE_RATE });
    buffer.copyToChannel(samples, 0);
    this.#tone = new AudioBufferSourceNode(this.context, { buffer, loop: TONES[name].isRepeated });
    this.#tone.connect(this.context.destination);
    this.#tone.start();
  }
}
