//! The clients for browsers. The scripts in `player/` supply their connections, devices and codecs.
//!
//! Each page has a module of its own, built with one feature, so that a viewer downloads no call code. The protocol is
//! that of every other client: its state machine behind a [`TunnelRouter`](blindrelay_client_core::tunnel::TunnelRouter).

#![cfg_attr(not(all(feature = "viewer", feature = "studio", feature = "source")), allow(dead_code, unused_imports))]

mod access;
#[cfg(any(feature = "source", feature = "desk"))]
mod call;
mod clock;
#[cfg(feature = "desk")]
mod credential;
#[cfg(feature = "desk")]
mod desk;
mod driver;
mod event;
mod media;
mod packer;
mod site;
#[cfg(feature = "source")]
mod source;
#[cfg(feature = "studio")]
mod studio;
#[cfg(feature = "viewer")]
mod viewer;

#[cfg(any(feature = "source", feature = "desk"))]
pub use self::call::CallParty;
#[cfg(feature = "desk")]
pub use self::desk::Desk;
#[doc(hidden)]
pub use self::media::{read_audio_config, read_video_codec};
#[cfg(feature = "source")]
pub use self::source::{check_invite, dial_invite};
#[cfg(feature = "studio")]
pub use self::studio::{Publisher, open_studio};
#[cfg(feature = "viewer")]
pub use self::viewer::Viewer;
