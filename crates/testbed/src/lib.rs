//! Runs scenarios against the product's own state machines, and judges what the clients sent and received.
//!
//! A [`scenario`] file becomes a seeded [`plan`]. [`actor`]s carry it out with synthetic [`media`] and write a
//! [`record`], which [`check`] and [`report`] judge. [`mod@bench`] and [`demo`] drive the actors on real processes.

pub mod actor;
pub mod bench;
pub mod check;
pub mod demo;
mod live_input;
pub mod media;
mod member;
pub mod plan;
pub mod record;
pub mod report;
pub mod scenario;
pub mod sim;
pub mod tamper;
mod tamper_mark;
