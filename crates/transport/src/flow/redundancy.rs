//! How many symbols to send so that enough of them arrive.

/// Returns the least count of which at least `required_count` arrive with probability `1 - failure_target`, if each
/// is lost independently with probability `loss`. The result is at most `2 * required_count + 4`.
pub fn get_symbol_count(required_count: usize, loss: f64, failure_target: f64) -> usize {
    // The number of losses before the last required arrival has a negative binomial distribution.
    let mut probability = (1.0 - loss).powi(required_count as i32);
    let mut cumulative_probability = probability;
    let mut extra_count = 0;
    while cumulative_probability < 1.0 - failure_target && extra_count < required_count + 4 {
        probability *= loss * (required_count + extra_count) as f64 / (extra_count + 1) as f64;
        cumulative_probability += probability;
        extra_count += 1;
    }
    required_count + extra_count
}

#[test]
fn symbol_count_matches_binomial_tails() {
    assert_eq!(get_symbol_count(14, 0.0, 0.01), 14);
    // 0.2^2 = 0.04 and 0.2^3 = 0.008.
    assert_eq!(get_symbol_count(1, 0.2, 0.045), 2);
    assert_eq!(get_symbol_count(1, 0.2, 0.01), 3);
    // Fewer than 14 arrive out of 18 with probability 0.284, and out of 19 with 0.163.
    assert_eq!(get_symbol_count(14, 0.2, 0.29), 18);
    assert_eq!(get_symbol_count(14, 0.2, 0.28), 19);
}
