// Prints the nanoseconds to open a packet in WebAssembly. The argument is the module from
// `cargo build --release --lib -p experiment-link-cipher --target wasm32-unknown-unknown`.
import { readFileSync } from "node:fs";

const NAMES = ["GCM-SIV, RustCrypto", "AEGIS-128L", "AEGIS-128X2", "AEGIS-128X4", "Shared digest"];
const PACKET_COUNT = 2000;
const RUN_COUNT = 15;

const { instance } = await WebAssembly.instantiate(readFileSync(process.argv[2]));
for (const [index, name] of NAMES.entries()) {
  for (const length of [1424, 200]) {
    const durations = Array.from({ length: RUN_COUNT }, () => {
      const start = performance.now();
      instance.exports.open_with_portable_cipher(index, length, PACKET_COUNT);
      return performance.now() - start;
    }).sort((left, right) => left - right);
    console.log(`${name}, ${length} B: ${Math.round((durations[RUN_COUNT >> 1] * 1e6) / PACKET_COUNT)} ns`);
  }
}
