//! Divides a rate among links, so that none gets a rendition until all have the one below.

use blindrelay_proto::bundle::MAX_LAYER_COUNT;

/// A link's nth **step** leads to the nth video layer that its feed offers.
pub const STEP_COUNT: usize = MAX_LAYER_COUNT - 1;
/// A link gains a step that not all get only if this share of the rate stays free. The rates of the steps fluctuate, so it
/// would otherwise lose the step again at once.
const HYSTERESIS_SHARE: f64 = 0.03;

/// The video that one link seeks, in wire bytes per second.
#[derive(Clone, Copy, Debug, Default)]
pub struct VideoRequest {
    /// The rate of layer 0.
    pub base_rate: f64,
    /// What each step adds.
    pub step_rates: [f64; STEP_COUNT],
    /// The steps that the link seeks. [`allocate_steps`] lowers it.
    pub step_count: usize,
    /// The steps that the link sends or probes.
    pub held_count: usize,
}

/// How a link leaves the layers above its cap, and how it returns to them.
#[derive(Clone, Copy, Debug, Default)]
pub struct CapMode {
    /// Whether a rendition stops at once, instead of at a keyframe of a lower one.
    pub is_urgent: bool,
    /// Whether the cap is an estimate. Video returns only at a keyframe, whereas a probe tests the estimate as it grows.
    pub needs_probe: bool,
}

impl VideoRequest {
    pub fn get_video_rate(&self) -> f64 {
        self.step_rates[..self.step_count].iter().sum()
    }
}

/// Returns what each step adds for all `requests` together.
pub fn sum_step_rates(requests: &[VideoRequest]) -> [f64; STEP_COUNT] {
    let mut sums = [0.0; STEP_COUNT];
    for request in requests {
        sums.iter_mut().zip(&request.step_rates[..request.step_count]).for_each(|(sum, rate)| *sum += rate);
    }
    sums
}

/// Lowers the step counts of `requests` until their video fits `video_rate`, and returns the index of the first step that
/// not all get. That step goes to the requests that hold it, and then to the earliest.
pub fn allocate_steps(requests: &mut [VideoRequest], video_rate: f64) -> Option<usize> {
    // One byte per second covers rounding.
    let mut spare_rate = video_rate.max(0.0) + 1.0;
    let step = sum_step_rates(requests).into_iter().position(|rate| {
        let is_short = rate > spare_rate;
        spare_rate -= if is_short { 0.0 } else { rate };
        is_short
    })?;
    for (is_held, margin) in [(true, 0.0), (false, video_rate.max(0.0) * HYSTERESIS_SHARE)] {
        let seeking_requests = requests.iter_mut().filter(|request| request.step_count > step);
        for request in seeking_requests.filter(|request| (request.held_count > step) == is_held) {
            let is_granted = request.step_rates[step] + margin <= spare_rate;
            spare_rate -= if is_granted { request.step_rates[step] } else { 0.0 };
            request.step_count = step + usize::from(is_granted);
        }
    }
    Some(step)
}

#[cfg(test)]
pub fn create_requests<const N: usize>(held_counts: [usize; N]) -> [VideoRequest; N] {
    let step_rates = [100.0, 300.0, 800.0, 0.0, 0.0, 0.0, 0.0];
    held_counts.map(|held_count| VideoRequest { base_rate: 30.0, step_rates, step_count: 3, held_count })
}

#[test]
fn no_link_gets_a_step_until_all_have_the_previous_one() {
    for (video_rate, expected_counts) in [
        (-5.0, [0, 0, 0]),
        (150.0, [0, 0, 1]),
        (202.0, [0, 0, 1]),
        (250.0, [1, 0, 1]),
        (700.0, [1, 1, 2]),
        (1500.0, [2, 2, 2]),
        (3600.0, [3, 3, 3]),
    ] {
        let mut requests = create_requests([0, 0, 3]);
        allocate_steps(&mut requests, video_rate);
        assert_eq!(requests.map(|request| request.step_count), expected_counts, "video_rate = {video_rate}");
    }
}
