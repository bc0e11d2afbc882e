//! Runs scenarios against the product's own state machines, and judges what the clients sent and received.
//!
//! A [`scenario`] file describes one run.

pub mod check;
pub mod record;
pub mod report;
pub mod scenario;
pub mod tamper;
