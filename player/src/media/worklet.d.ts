// The part of AudioWorkletGlobalScope that worklet.js uses. TypeScript's libraries lack it.

declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;
