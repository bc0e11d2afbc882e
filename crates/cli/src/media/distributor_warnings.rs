//! What `publish` tells its operator about key distributors.

use std::cell::Cell;

use blindrelay_client::node::PublisherStatus;
use blindrelay_proto::{Signer, Trust};

use crate::output::Output;

pub struct DistributorWarnings {
    output: Output,
    has_warned: Cell<bool>,
}

impl DistributorWarnings {
    /// Warns if `trust` lists distributors that `signer` cannot use.
    pub fn new(output: Output, signer: &Signer, trust: &Trust) -> Self {
        if signer.channel_secret.is_none() && trust.list_distributors().next().is_some() {
            output.print_warning(
                "the credential is from before release 0.4.0, so it cannot use the key distributors; issue another with \
                 `credential create publisher --name NAME`",
            );
        }
        Self { output, has_warned: Cell::new(false) }
    }

    /// Warns once when the audience has outgrown the publisher's embedded distributor.
    pub fn check_audience(&self, status: &PublisherStatus) {
        if status.needs_distributors() && !self.has_warned.replace(true) {
            let remedy = match status.distributor_count {
                0 => "run `blindrelay distributor`, and restart the publisher once the manifest lists it",
                _ => "tickets from before release 0.4.0 cannot use the key distributors, so reissue them",
            };
            self.output.print_warning(format_args!(
                "this publisher admits so many viewers itself that joins, or their return after a restart, can take over \
                 3 s; {remedy}"
            ));
        }
    }
}
