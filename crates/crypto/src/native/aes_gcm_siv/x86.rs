//! The instructions of `vectorized` on x86-64, and their detection at run time.

#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zeroize::Zeroizing;

use super::vectorized::{self, Block, RoundKeys, Simd};
use crate::{Nonce, Tag, TagInput, Unauthentic};

/// Exists only on a CPU with AVX2, VAES and VPCLMULQDQ.
#[derive(Clone, Copy, Debug)]
pub struct Avx2(());
/// Exists only on a CPU that also has AVX-512F and AVX-512BW.
#[derive(Clone, Copy, Debug)]
pub struct Avx512(());

#[derive(Clone, Copy, Debug)]
pub enum Instructions {
    Avx512(Avx512),
    Avx2(Avx2),
}

impl Instructions {
    /// Returns those that this CPU has, the fastest first.
    pub fn detect_all() -> impl Iterator<Item = Self> {
        let has_avx2 = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("vaes")
            && is_x86_feature_detected!("vpclmulqdq");
        let has_avx512 = has_avx2 && is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
        [has_avx512.then_some(Self::Avx512(Avx512(()))), has_avx2.then_some(Self::Avx2(Avx2(())))].into_iter().flatten()
    }
}

/// Calls `vectorized::$function` in a function that is compiled with `$instructions`.
macro_rules! dispatch {
    ($instructions:expr, $function:ident($($name:ident: $type:ty),*) -> $output:ty) => {{
        #[target_feature(enable = "avx2,vaes,vpclmulqdq,avx512f,avx512bw")]
        fn run_avx512(simd: Avx512, $($name: $type),*) -> $output {
            vectorized::$function(simd, $($name),*)
        }
        #[target_feature(enable = "avx2,vaes,vpclmulqdq")]
        fn run_avx2(simd: Avx2, $($name: $type),*) -> $output {
            vectorized::$function(simd, $($name),*)
        }
        // SAFETY: `simd` proves that the CPU has the enabled features.
        match $instructions {
            Instructions::Avx512(simd) => unsafe { run_avx512(simd, $($name),*) },
            Instructions::Avx2(simd) => unsafe { run_avx2(simd, $($name),*) },
        }
    }};
}

/// An AES-128 key: the key-generating key of AES-128-GCM-SIV, or one for its counter mode alone.
pub struct VectorizedKey {
    instructions: Instructions,
    round_keys: Zeroizing<RoundKeys>,
}

impl VectorizedKey {
    pub fn new(instructions: Instructions, key: &Block) -> Self {
        let mut expanded_key = Self { instructions, round_keys: Zeroizing::default() };
        let round_keys = &mut *expanded_key.round_keys;
        dispatch!(instructions, expand_key(key: &Block, round_keys: &mut RoundKeys) -> ());
        expanded_key
    }

    pub fn seal_in_place(&self, nonce: Nonce, data: &[u8], buffer: &mut [u8]) -> Tag {
        let (key, nonce) = (&*self.round_keys, &nonce);
        dispatch!(self.instructions, seal_message(key: &RoundKeys, nonce: &Nonce, data: &[u8], buffer: &mut [u8]) -> Tag)
    }

    pub fn seal_packets(&self, packets: &mut [&mut [u8]]) {
        let key = &*self.round_keys;
        dispatch!(self.instructions, seal_packets(key: &RoundKeys, packets: &mut [&mut [u8]]) -> ());
    }

    pub fn compute_tags(&self, inputs: &[TagInput], tags: &mut [Tag]) {
        let key = &*self.round_keys;
        dispatch!(self.instructions, compute_tags(key: &RoundKeys, inputs: &[TagInput], tags: &mut [Tag]) -> ());
    }

    pub fn apply_keystream(&self, tag: &Tag, buffer: &mut [u8]) {
        let key = &*self.round_keys;
        dispatch!(self.instructions, apply_keystream(key: &RoundKeys, tag: &Tag, buffer: &mut [u8]) -> ());
    }

    pub fn open_in_place<'a>(
        &self,
        nonce: Nonce,
        data: &[u8],
        buffer: &'a mut [u8],
    ) -> Result<&'a mut [u8], Unauthentic> {
        let (key, nonce) = (&*self.round_keys, &nonce);
        let (body, tag) = buffer.split_last_chunk_mut().ok_or(Unauthentic)?;
        dispatch!(
            self.instructions,
            open_message(key: &RoundKeys, nonce: &Nonce, data: &[u8], body: &mut [u8], tag: &Tag) -> Result<(), Unauthentic>
        )?;
        Ok(body)
    }
}

/// Defines methods that are one intrinsic on two vectors.
macro_rules! define_operations {
    ($($name:ident => $intrinsic:ident),* $(,)?) => {$(
        #[inline(always)]
        fn $name(self, left: Self::Vector, right: Self::Vector) -> Self::Vector {
            // SAFETY: `self` proves that the CPU has the instruction.
            unsafe { $intrinsic(left, right) }
        }
    )*};
}

/// Returns the mask of a vector's first `length` bytes, for a `length` below 64.
#[inline(always)]
fn create_byte_mask(length: usize) -> u64 {
    (1 << length) - 1
}

// SAFETY of each block: `self` proves that the CPU has the instructions. A full load or store follows a check of the
// slice's length, and a masked one touches only the bytes of the slice. Vectors and byte arrays have no invalid values.
impl Simd for Avx512 {
    type Vector = __m512i;
    const LANE_COUNT: usize = 4;

    define_operations! {
        xor => _mm512_xor_si512,
        or => _mm512_or_si512,
        add_words => _mm512_add_epi32,
        shuffle_bytes => _mm512_shuffle_epi8,
        join_low_halves => _mm512_unpacklo_epi64,
        encrypt_round => _mm512_aesenc_epi128,
        encrypt_last_round => _mm512_aesenclast_epi128,
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> __m512i {
        match bytes.len() {
            length @ ..Self::LENGTH => unsafe {
                _mm512_maskz_loadu_epi8(create_byte_mask(length), bytes.as_ptr().cast())
            },
            _ => unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) },
        }
    }

    #[inline(always)]
    fn store(self, bytes: &mut [u8], vector: __m512i) {
        let address = bytes.as_mut_ptr();
        match bytes.len() {
            length @ ..Self::LENGTH => unsafe {
                _mm512_mask_storeu_epi8(address.cast(), create_byte_mask(length), vector)
            },
            _ => unsafe { _mm512_storeu_si512(address.cast(), vector) },
        }
    }

    #[inline(always)]
    fn broadcast(self, block: &Block) -> __m512i {
        unsafe { _mm512_broadcast_i32x4(_mm_loadu_si128(block.as_ptr().cast())) }
    }

    #[inline(always)]
    fn get_lane(self, vector: &__m512i, index: usize) -> &Block {
        unsafe { &std::mem::transmute::<&__m512i, &[Block; 4]>(vector)[index] }
    }

    #[inline(always)]
    fn replace_lane(self, vector: __m512i, index: usize, source: __m512i) -> __m512i {
        unsafe { _mm512_mask_blend_epi64(0b11 << (2 * index), vector, source) }
    }

    #[inline(always)]
    fn shift_lanes(self, vector: __m512i, count: usize) -> __m512i {
        unsafe { _mm512_maskz_expand_epi64(u8::MAX << (2 * count), vector) }
    }

    #[inline(always)]
    fn sum_lanes(self, vector: __m512i) -> __m512i {
        let pairs = self.xor(vector, unsafe { _mm512_shuffle_i64x2::<0x4e>(vector, vector) });
        self.xor(pairs, unsafe { _mm512_shuffle_i64x2::<0xb1>(pairs, pairs) })
    }

    #[inline(always)]
    fn is_zero(self, vector: __m512i) -> bool {
        unsafe { _mm512_test_epi64_mask(vector, vector) == 0 }
    }

    #[inline(always)]
    fn swap_halves(self, vector: __m512i) -> __m512i {
        unsafe { _mm512_shuffle_epi32::<0x4e>(vector) }
    }

    #[inline(always)]
    fn multiply_halves<const HALVES: i32>(self, left: __m512i, right: __m512i) -> __m512i {
        unsafe { _mm512_clmulepi64_epi128::<HALVES>(left, right) }
    }
}

// SAFETY of each block: as above. Masks select 32-bit words, so a short slice's last bytes are moved one by one.
impl Simd for Avx2 {
    type Vector = __m256i;
    const LANE_COUNT: usize = 2;

    define_operations! {
        xor => _mm256_xor_si256,
        or => _mm256_or_si256,
        add_words => _mm256_add_epi32,
        shuffle_bytes => _mm256_shuffle_epi8,
        join_low_halves => _mm256_unpacklo_epi64,
        encrypt_round => _mm256_aesenc_epi128,
        encrypt_last_round => _mm256_aesenclast_epi128,
    }

    #[inline(always)]
    fn load(self, bytes: &[u8]) -> __m256i {
        if bytes.len() >= Self::LENGTH {
            return unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) };
        }
        let (mut last_word, mut index) = (0, bytes.len());
        while !index.is_multiple_of(4) {
            index -= 1;
            last_word = last_word << 8 | i32::from(bytes[index]);
        }
        unsafe {
            let (count, indexes) = (_mm256_set1_epi32(index as i32 / 4), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
            let words = _mm256_maskload_epi32(bytes.as_ptr().cast(), _mm256_cmpgt_epi32(count, indexes));
            self.or(words, _mm256_and_si256(_mm256_set1_epi32(last_word), _mm256_cmpeq_epi32(count, indexes)))
        }
    }

    #[inline(always)]
    fn store(self, bytes: &mut [u8], vector: __m256i) {
        if bytes.len() >= Self::LENGTH {
            return unsafe { _mm256_storeu_si256(bytes.as_mut_ptr().cast(), vector) };
        }
        let mut index = bytes.len() / 4 * 4;
        let mut last_word = unsafe {
            let (count, indexes) = (_mm256_set1_epi32(index as i32 / 4), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
            _mm256_maskstore_epi32(bytes.as_mut_ptr().cast(), _mm256_cmpgt_epi32(count, indexes), vector);
            _mm256_cvtsi256_si32(_mm256_permutevar8x32_epi32(vector, count))
        };
        while index < bytes.len() {
            bytes[index] = last_word as u8;
            (last_word, index) = (last_word >> 8, index + 1);
        }
    }

    #[inline(always)]
    fn broadcast(self, block: &Block) -> __m256i {
        unsafe { _mm256_broadcastsi128_si256(_mm_loadu_si128(block.as_ptr().cast())) }
    }

    #[inline(always)]
    fn get_lane(self, vector: &__m256i, index: usize) -> &Block {
        unsafe { &std::mem::transmute::<&__m256i, &[Block; 2]>(vector)[index] }
    }

    #[inline(always)]
    fn replace_lane(self, vector: __m256i, index: usize, source: __m256i) -> __m256i {
        match index {
            0 => unsafe { _mm256_blend_epi32::<0x0f>(vector, source) },
            _ => unsafe { _mm256_blend_epi32::<0xf0>(vector, source) },
        }
    }

    #[inline(always)]
    fn shift_lanes(self, vector: __m256i, count: usize) -> __m256i {
        if count == 0 { vector } else { unsafe { _mm256_permute2x128_si256::<0x08>(vector, vector) } }
    }

    #[inline(always)]
    fn sum_lanes(self, vector: __m256i) -> __m256i {
        self.xor(vector, unsafe { _mm256_permute2x128_si256::<0x01>(vector, vector) })
    }

    #[inline(always)]
    fn is_zero(self, vector: __m256i) -> bool {
        unsafe { _mm256_testz_si256(vector, vector) == 1 }
    }

    #[inline(always)]
    fn swap_halves(self, vector: __m256i) -> __m256i {
        unsafe { _mm256_shuffle_epi32::<0x4e>(vector) }
    }

    #[inline(always)]
    fn multiply_halves<const HALVES: i32>(self, left: __m256i, right: __m256i) -> __m256i {
        unsafe { _mm256_clmulepi64_epi128::<HALVES>(left, right) }
    }
}
