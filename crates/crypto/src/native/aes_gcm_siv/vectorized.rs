//! AES-128-GCM-SIV (RFC 8452) on vectors of several 128-bit lanes.
//!
//! Each message has its own keys, whose derivation is a long dependency chain. So that runs with one message in each lane,
//! while the two passes over a message run with one block in each lane. No branch or address depends on a secret.
//!
//! Every function is inlined into a caller that enables the instructions. Without link-time optimization, closures and
//! iterator adapters would remain calls there, so the loops use indexes.

#![allow(clippy::needless_range_loop)]

use zeroize::Zeroize;

use crate::{Nonce, Tag, TagInput, Unauthentic, split_packet};

const BLOCK_LENGTH: usize = 16;
const ROUND_KEY_COUNT: usize = 11;
const ROUND_CONSTANTS: [u128; ROUND_KEY_COUNT - 1] = [1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36];
const MAX_LANE_COUNT: usize = 4;
/// The vectors that one iteration of a pass processes.
const STRIDE: usize = 4;
/// The same in counter mode. Two AES units with a latency of four cycles need this many.
const COUNTER_STRIDE: usize = 2 * STRIDE;
/// The limit of a plaintext and of associated data.
const MAX_LENGTH: u64 = 1 << 36;
/// POLYVAL's x¹²⁷ + x¹²⁶ + x¹²¹, divided by x⁶⁴.
const REDUCTION_CONSTANT: u128 = 0xc2 << 56;
const TOP_BIT: u128 = 1 << 127;
/// Arguments of `shuffle_bytes`.
const SHIFT_ONE_WORD: u128 = 0x0b0a0908_07060504_03020100_80808080;
const ROTATE_LAST_WORD: u128 = 0x0c0f0e0d_0c0f0e0d_0c0f0e0d_0c0f0e0d;

pub type Block = [u8; BLOCK_LENGTH];
pub type RoundKeys = [Block; ROUND_KEY_COUNT];

/// Operations on vectors. A value proves that the CPU has their instructions. Lanes are little-endian and independent.
pub trait Simd: Copy {
    type Vector: Copy + Zeroize;
    const LANE_COUNT: usize;
    const LENGTH: usize = Self::LANE_COUNT * BLOCK_LENGTH;

    /// Returns the first `LENGTH` of `bytes`, padded with zeros.
    fn load(self, bytes: &[u8]) -> Self::Vector;
    /// Overwrites the first `LENGTH` of `bytes`, or all if there are fewer.
    fn store(self, bytes: &mut [u8], vector: Self::Vector);
    fn broadcast(self, block: &Block) -> Self::Vector;
    fn get_lane(self, vector: &Self::Vector, index: usize) -> &Block;
    /// Returns `vector` with the lane at `index` taken from `source`.
    fn replace_lane(self, vector: Self::Vector, index: usize, source: Self::Vector) -> Self::Vector;
    /// Moves the lanes up by `count`, which is below `LANE_COUNT`, and fills in zeros.
    fn shift_lanes(self, vector: Self::Vector, count: usize) -> Self::Vector;
    /// Returns the XOR of all lanes in each lane.
    fn sum_lanes(self, vector: Self::Vector) -> Self::Vector;
    /// Tests all bits with one instruction, so in constant time.
    fn is_zero(self, vector: Self::Vector) -> bool;
    fn xor(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn or(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// Adds 32-bit words, without carries between them.
    fn add_words(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    /// Replaces each byte of `indexes` with that byte of the lane of `vector`, or with 0 if its top bit is set.
    fn shuffle_bytes(self, vector: Self::Vector, indexes: Self::Vector) -> Self::Vector;
    fn swap_halves(self, vector: Self::Vector) -> Self::Vector;
    fn join_low_halves(self, low: Self::Vector, high: Self::Vector) -> Self::Vector;
    /// Multiplies 64-bit halves without carries. Bit 0 of `HALVES` selects that of `left`, and bit 4 that of `right`.
    fn multiply_halves<const HALVES: i32>(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn encrypt_round(self, state: Self::Vector, round_key: Self::Vector) -> Self::Vector;
    fn encrypt_last_round(self, state: Self::Vector, round_key: Self::Vector) -> Self::Vector;

    #[inline(always)]
    fn splat(self, value: u128) -> Self::Vector {
        self.broadcast(&value.to_le_bytes())
    }

    #[inline(always)]
    fn broadcast_lane(self, vector: &Self::Vector, index: usize) -> Self::Vector {
        self.broadcast(self.get_lane(vector, index))
    }
}

#[inline(always)]
fn expand_lanes<S: Simd>(simd: S, mut key: S::Vector, round_keys: &mut [S::Vector; ROUND_KEY_COUNT]) {
    round_keys[0] = key;
    for round in 1..ROUND_KEY_COUNT {
        // All four columns are equal, so ShiftRows has no effect, and the round is SubWord plus the constant.
        let constant = simd.splat(ROUND_CONSTANTS[round - 1] * 0x1_00000001_00000001_00000001);
        let word = simd.encrypt_last_round(simd.shuffle_bytes(key, simd.splat(ROTATE_LAST_WORD)), constant);
        key = simd.xor(key, simd.shuffle_bytes(key, simd.splat(SHIFT_ONE_WORD)));
        key = simd.xor(simd.xor(key, simd.join_low_halves(simd.splat(0), key)), word);
        round_keys[round] = key;
    }
}

/// The round keys of an encryption.
#[derive(Clone, Copy)]
enum Schedule<'a, S: Simd> {
    /// The same in all lanes.
    Blocks(&'a RoundKeys),
    /// Each lane's own.
    Lanes(&'a [S::Vector; ROUND_KEY_COUNT]),
    /// Those of the lane with this index, in all lanes.
    Lane(&'a [S::Vector; ROUND_KEY_COUNT], usize),
}

impl<S: Simd> Schedule<'_, S> {
    #[inline(always)]
    fn encrypt_vectors<const N: usize>(self, simd: S, mut states: [S::Vector; N]) -> [S::Vector; N] {
        for round in 0..ROUND_KEY_COUNT {
            let key = match self {
                Self::Blocks(keys) => simd.broadcast(&keys[round]),
                Self::Lanes(keys) => keys[round],
                Self::Lane(keys, index) => simd.broadcast_lane(&keys[round], index),
            };
            for index in 0..N {
                states[index] = match round {
                    0 => simd.xor(states[index], key),
                    1..10 => simd.encrypt_round(states[index], key),
                    _ => simd.encrypt_last_round(states[index], key),
                };
            }
        }
        states
    }

    /// Adds the keystream from `counter` on to the up to `N` vectors of `bytes`, and returns the next counter.
    #[inline(always)]
    fn apply_stride<const N: usize>(self, simd: S, mut counter: S::Vector, bytes: &mut [u8]) -> S::Vector {
        let mut counters = [counter; N];
        for index in 0..N {
            counters[index] = counter;
            counter = simd.add_words(counter, simd.splat(S::LANE_COUNT as u128));
        }
        let keystream = self.encrypt_vectors(simd, counters);
        for index in 0..N {
            if index * S::LENGTH < bytes.len() {
                let chunk = &mut bytes[index * S::LENGTH..];
                simd.store(chunk, simd.xor(simd.load(chunk), keystream[index]));
            }
        }
        counter
    }

    /// Encrypts or decrypts `buffer`, whose counter blocks start from `tag`.
    #[inline(always)]
    fn apply_keystream(self, simd: S, tag: &Tag, mut buffer: &mut [u8]) {
        let mut lane_indexes = simd.splat(0);
        for index in 1..S::LANE_COUNT {
            lane_indexes = simd.replace_lane(lane_indexes, index, simd.splat(index as u128));
        }
        let mut counter = simd.add_words(simd.or(simd.broadcast(tag), simd.splat(TOP_BIT)), lane_indexes);
        while buffer.len() >= COUNTER_STRIDE * S::LENGTH {
            counter = self.apply_stride::<COUNTER_STRIDE>(simd, counter, &mut buffer[..COUNTER_STRIDE * S::LENGTH]);
            buffer = &mut buffer[COUNTER_STRIDE * S::LENGTH..];
        }
        if buffer.len() >= STRIDE * S::LENGTH {
            counter = self.apply_stride::<STRIDE>(simd, counter, &mut buffer[..STRIDE * S::LENGTH]);
            buffer = &mut buffer[STRIDE * S::LENGTH..];
        }
        if !buffer.is_empty() {
            self.apply_stride::<STRIDE>(simd, counter, buffer);
        }
    }
}

/// An unreduced sum of products in Karatsuba's form: of the low halves, of the high halves, and of the halves' sums.
#[derive(Clone, Copy)]
struct Product<S: Simd>([S::Vector; 3]);

impl<S: Simd> Product<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        Self([simd.splat(0); 3])
    }

    #[inline(always)]
    fn add_product(self, simd: S, left: S::Vector, right: S::Vector) -> Self {
        let [low, high, sums] = self.0;
        let (left_sum, right_sum) = (simd.xor(left, simd.swap_halves(left)), simd.xor(right, simd.swap_halves(right)));
        Self([
            simd.xor(low, simd.multiply_halves::<0x00>(left, right)),
            simd.xor(high, simd.multiply_halves::<0x11>(left, right)),
            simd.xor(sums, simd.multiply_halves::<0x00>(left_sum, right_sum)),
        ])
    }

    /// Returns the sum times x⁻¹²⁸ in POLYVAL's field, by two Montgomery steps.
    #[inline(always)]
    fn reduce(self, simd: S) -> S::Vector {
        let [mut sum, high, sums] = self.0;
        for next in [simd.xor(sums, simd.xor(sum, high)), high] {
            let folded = simd.multiply_halves::<0x00>(sum, simd.splat(REDUCTION_CONSTANT));
            sum = simd.xor(simd.xor(next, simd.swap_halves(sum)), folded);
        }
        sum
    }
}

/// The RFC's `dot`.
#[inline(always)]
fn multiply<S: Simd>(simd: S, left: S::Vector, right: S::Vector) -> S::Vector {
    Product::new(simd).add_product(simd, left, right).reduce(simd)
}

/// Sets each of the first `count` elements to the first one to the power of its index plus 1.
#[inline(always)]
fn fill_powers<S: Simd>(simd: S, powers: &mut [S::Vector], count: usize) {
    for index in 1..count {
        powers[index] = multiply(simd, powers[index / 2], powers[(index - 1) / 2]);
    }
}

/// The keys of up to `LANE_COUNT` messages, one in each lane. H is a message's authentication key.
struct MessageKeys<S: Simd> {
    simd: S,
    nonces: S::Vector,
    round_keys: [S::Vector; ROUND_KEY_COUNT],
    /// H to the powers 1 to `LANE_COUNT`.
    block_powers: [S::Vector; MAX_LANE_COUNT],
    /// H to 1 to `STRIDE` times `LANE_COUNT`. Only the first is valid unless an input is longer than two vectors.
    vector_powers: [S::Vector; STRIDE],
}

impl<S: Simd> MessageKeys<S> {
    /// Returns storage, which `derive_keys` fills and `erase_keys` clears. Moving it would leave copies of the keys.
    #[inline(always)]
    fn new(simd: S) -> Self {
        let zero = simd.splat(0);
        Self { simd, nonces: zero, round_keys: [zero; _], block_powers: [zero; _], vector_powers: [zero; _] }
    }

    /// `max_length` is that of the longest plaintext or associated data.
    #[inline(always)]
    fn derive_keys(&mut self, key: &RoundKeys, nonces: S::Vector, max_length: usize) {
        assert!(max_length as u64 <= MAX_LENGTH, "an input exceeds the length limit of AES-GCM-SIV");
        let simd = self.simd;
        self.nonces = nonces;
        let mut inputs = [simd.shuffle_bytes(nonces, simd.splat(SHIFT_ONE_WORD)); 4];
        for counter in 1..inputs.len() {
            inputs[counter] = simd.or(inputs[0], simd.splat(counter as u128));
        }
        let material = Schedule::Blocks(key).encrypt_vectors(simd, inputs);
        self.block_powers[0] = simd.join_low_halves(material[0], material[1]);
        fill_powers(simd, &mut self.block_powers, S::LANE_COUNT);
        self.vector_powers[0] = self.block_powers[S::LANE_COUNT - 1];
        if max_length > 2 * S::LENGTH {
            fill_powers(simd, &mut self.vector_powers, STRIDE);
        }
        expand_lanes(simd, simd.join_low_halves(material[2], material[3]), &mut self.round_keys);
    }

    #[inline(always)]
    fn erase_keys(&mut self) {
        for index in 0..ROUND_KEY_COUNT {
            self.round_keys[index].zeroize();
        }
        for index in 0..MAX_LANE_COUNT {
            self.block_powers[index].zeroize();
        }
        for index in 0..STRIDE {
            self.vector_powers[index].zeroize();
        }
    }

    /// Runs Horner's rule in each lane of `sum`, for the 1 to `STRIDE` vectors of `bytes` and the message in `lane`.
    #[inline(always)]
    fn add_vectors(&self, lane: usize, sum: S::Vector, bytes: &[u8]) -> S::Vector {
        let (simd, last_index) = (self.simd, (bytes.len() - 1) / S::LENGTH);
        let mut product = Product::new(simd);
        for index in 0..last_index {
            let power = simd.broadcast_lane(&self.vector_powers[last_index - 1 - index], lane);
            product = product.add_product(simd, simd.load(&bytes[index * S::LENGTH..][..S::LENGTH]), power);
        }
        let product = product.add_product(simd, sum, simd.broadcast_lane(&self.vector_powers[last_index], lane));
        simd.xor(product.reduce(simd), simd.load(&bytes[last_index * S::LENGTH..]))
    }

    /// Continues the POLYVAL of the message in `lane` with the zero-padded `bytes`. The state is in every lane.
    #[inline(always)]
    fn update_hash(&self, lane: usize, state: S::Vector, bytes: &[u8]) -> S::Vector {
        let simd = self.simd;
        if bytes.is_empty() {
            return state;
        }
        // Each lane sums every `LANE_COUNT`th block. Leading zero blocks put the last one in the last lane.
        let zero_count = bytes.len().div_ceil(BLOCK_LENGTH).wrapping_neg() % S::LANE_COUNT;
        let first_length = bytes.len().min(S::LENGTH - zero_count * BLOCK_LENGTH);
        let first = simd.xor(simd.load(&bytes[..first_length]), simd.replace_lane(simd.splat(0), 0, state));
        let (mut sum, mut remainder) = (simd.shift_lanes(first, zero_count), &bytes[first_length..]);
        while remainder.len() >= STRIDE * S::LENGTH {
            sum = self.add_vectors(lane, sum, &remainder[..STRIDE * S::LENGTH]);
            remainder = &remainder[STRIDE * S::LENGTH..];
        }
        if !remainder.is_empty() {
            sum = self.add_vectors(lane, sum, remainder);
        }
        let mut lane_powers = sum;
        for index in 0..S::LANE_COUNT {
            let power = simd.broadcast_lane(&self.block_powers[S::LANE_COUNT - 1 - index], lane);
            lane_powers = simd.replace_lane(lane_powers, index, power);
        }
        simd.sum_lanes(multiply(simd, sum, lane_powers))
    }

    /// Returns in every lane the POLYVAL of the message in `lane` before its last multiplication.
    #[inline(always)]
    fn hash_message(&self, lane: usize, associated_data: &[u8], plaintext: &[u8]) -> S::Vector {
        let state = self.update_hash(lane, self.simd.splat(0), associated_data);
        let lengths = (8 * associated_data.len() as u128) | ((8 * plaintext.len() as u128) << 64);
        self.simd.xor(self.update_hash(lane, state, plaintext), self.simd.splat(lengths))
    }

    /// Each lane of `hashes` is that lane's result of `hash_message`.
    #[inline(always)]
    fn compute_tags(&self, hashes: S::Vector) -> S::Vector {
        let (simd, top_bit) = (self.simd, self.simd.splat(TOP_BIT));
        let input = simd.xor(multiply(simd, hashes, self.block_powers[0]), self.nonces);
        Schedule::Lanes(&self.round_keys).encrypt_vectors(simd, [simd.xor(simd.or(input, top_bit), top_bit)])[0]
    }
}

#[inline(always)]
fn broadcast_nonce<S: Simd>(simd: S, nonce: &Nonce) -> S::Vector {
    let [low @ .., _, _, _, _] = *nonce;
    let [_, _, _, _, _, _, _, _, high @ ..] = *nonce;
    simd.splat(u128::from(u64::from_le_bytes(low)) | u128::from(u32::from_le_bytes(high)) << 64)
}

#[inline(always)]
pub fn expand_key<S: Simd>(simd: S, key: &Block, round_keys: &mut RoundKeys) {
    let mut keys = MessageKeys::new(simd);
    expand_lanes(simd, simd.broadcast(key), &mut keys.round_keys);
    for round in 0..ROUND_KEY_COUNT {
        round_keys[round] = *simd.get_lane(&keys.round_keys[round], 0);
    }
    keys.erase_keys();
}

#[inline(always)]
pub fn seal_message<S: Simd>(
    simd: S,
    key: &RoundKeys,
    nonce: &Nonce,
    associated_data: &[u8],
    buffer: &mut [u8],
) -> Tag {
    let mut keys = MessageKeys::new(simd);
    keys.derive_keys(key, broadcast_nonce(simd, nonce), associated_data.len().max(buffer.len()));
    let tag = *simd.get_lane(&keys.compute_tags(keys.hash_message(0, associated_data, buffer)), 0);
    Schedule::Lane(&keys.round_keys, 0).apply_keystream(simd, &tag, buffer);
    keys.erase_keys();
    tag
}

#[inline(always)]
pub fn seal_packets<S: Simd>(simd: S, key: &RoundKeys, mut packets: &mut [&mut [u8]]) {
    let mut keys = MessageKeys::new(simd);
    while let count @ 1.. = packets.len().min(S::LANE_COUNT) {
        let (mut nonces, mut hashes, mut max_length) = (simd.splat(0), simd.splat(0), 0);
        for lane in 0..count {
            let (nonce, plaintext, _) = split_packet(packets[lane]);
            nonces = simd.replace_lane(nonces, lane, broadcast_nonce(simd, nonce));
            max_length = max_length.max(plaintext.len());
        }
        keys.derive_keys(key, nonces, max_length);
        for lane in 0..count {
            hashes = simd.replace_lane(hashes, lane, keys.hash_message(lane, &[], split_packet(packets[lane]).1));
        }
        let tags = keys.compute_tags(hashes);
        for lane in 0..count {
            let (_, plaintext, tag) = split_packet(packets[lane]);
            Schedule::Lane(&keys.round_keys, lane).apply_keystream(simd, simd.get_lane(&tags, lane), plaintext);
            *tag = *simd.get_lane(&tags, lane);
        }
        packets = &mut packets[count..];
    }
    keys.erase_keys();
}

/// Hashes with one message in each lane, because `inputs` are short.
#[inline(always)]
pub fn compute_tags<S: Simd>(simd: S, key: &RoundKeys, mut inputs: &[TagInput], mut tags: &mut [Tag]) {
    let mut keys = MessageKeys::new(simd);
    while let count @ 1.. = inputs.len().min(S::LANE_COUNT) {
        let (mut nonces, mut hashes) = (simd.splat(0), simd.splat(0));
        for lane in 0..count {
            nonces = simd.replace_lane(nonces, lane, broadcast_nonce(simd, &inputs[lane].nonce));
        }
        keys.derive_keys(key, nonces, 0);
        let block_count = inputs[0].associated_data.len();
        for index in 0..block_count {
            let mut blocks = simd.splat(0);
            for lane in 0..count {
                blocks = simd.replace_lane(blocks, lane, simd.broadcast(&inputs[lane].associated_data[index]));
            }
            hashes = multiply(simd, simd.xor(hashes, blocks), keys.block_powers[0]);
        }
        let vector = keys.compute_tags(simd.xor(hashes, simd.splat((8 * block_count * BLOCK_LENGTH) as u128)));
        for lane in 0..count {
            tags[lane] = *simd.get_lane(&vector, lane);
        }
        (inputs, tags) = (&inputs[count..], &mut tags[count..]);
    }
    keys.erase_keys();
}

/// The counter mode alone, under `key` itself.
#[inline(always)]
pub fn apply_keystream<S: Simd>(simd: S, key: &RoundKeys, tag: &Tag, buffer: &mut [u8]) {
    Schedule::Blocks(key).apply_keystream(simd, tag, buffer);
}

/// Decrypts `buffer`, or fills it with zeros if `tag` is not its tag.
#[inline(always)]
pub fn open_message<S: Simd>(
    simd: S,
    key: &RoundKeys,
    nonce: &Nonce,
    associated_data: &[u8],
    buffer: &mut [u8],
    tag: &Tag,
) -> Result<(), Unauthentic> {
    let mut keys = MessageKeys::new(simd);
    keys.derive_keys(key, broadcast_nonce(simd, nonce), associated_data.len().max(buffer.len()));
    Schedule::Lane(&keys.round_keys, 0).apply_keystream(simd, tag, buffer);
    let expected_tags = keys.compute_tags(keys.hash_message(0, associated_data, buffer));
    keys.erase_keys();
    if simd.is_zero(simd.xor(expected_tags, simd.broadcast(tag))) {
        return Ok(());
    }
    buffer.fill(0);
    Err(Unauthentic)
}
