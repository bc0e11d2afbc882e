//! `relay --enroll`: a relay that no manifest lists, and that serves only viewers.

use std::path::PathBuf;

use anyhow::Result;
use blindrelay_client::discovery::resolve_name;
use blindrelay_net::get_now;
use blindrelay_proto::endpoint_policy::EndpointPolicy;
use blindrelay_proto::enrollment::MAX_ENROLLMENT_LENGTH;
use blindrelay_proto::{Delegated, Enrollment, Entropy, Identity, Reachable, Trust, TrustError};
use blindrelay_relay::EnrollmentState;
use clap::Args;

use super::manifest::refresh_trust;
use super::metrics::{Health, Sample};
use super::{NodeOptions, NodeSetup, select_bind_address};
use crate::context::Context;
use crate::failure::failure;
use crate::input::hosts::parse_relay;
use crate::input::names::parse_label;

#[derive(Args)]
#[command(next_help_heading = "Enrollment")]
pub struct EnrollmentOptions {
    /// Join with this enrollment credential, in place of a key in the manifest, and serve only viewers
    #[arg(long, value_name = "FILE", requires = "advertise", conflicts_with = "key")]
    enroll: Option<PathBuf>,
    /// An address or name with its UDP port that viewers reach, or a gateway's URL; repeat it for each. --acme adds its URLs
    #[arg(long, value_name = "ENDPOINT", requires = "enroll")]
    advertise: Vec<String>,
    /// The zone of the enrolled relay
    #[arg(long, value_name = "NAME", requires = "enroll", value_parser = parse_label)]
    zone: Option<String>,
}

impl EnrollmentOptions {
    /// Returns the setup of a relay with a new key, whose trust has its record, or `None` without `--enroll`.
    ///
    /// `default_urls` are advertised unless `--advertise` names a gateway.
    pub(super) fn load_setup(
        &self,
        context: &Context,
        node: &NodeOptions,
        default_urls: Vec<String>,
    ) -> Result<Option<NodeSetup>> {
        let Some(path) = &self.enroll else { return Ok(None) };
        let mut endpoints = self.advertise.clone();
        if !endpoints.iter().any(|endpoint| endpoint.contains("://")) {
            endpoints.extend(default_urls);
        }
        let identity = Identity::generate(&mut Entropy::from_system());
        let relay = parse_relay(&endpoints, *identity.public(), self.zone.clone().unwrap_or_default(), &resolve_name)
            .map_err(|cause| failure!(InvalidInput, "--advertise: {cause}"))?;
        let bind_address =
            node.listen.unwrap_or(select_bind_address(relay.contact.address, relay.list_contacts().count()));

        let (credential, trust) = context.load_credential(path, &node.manifest, "enrollment")?;
        let record = credential.signer.sign(Enrollment(relay));
        if trust.verify(&record, get_now().wall) == Err(TrustError::Unauthorized) {
            return Err(failure!(
                InvalidInput,
                "--advertise and --zone exceed {MAX_ENROLLMENT_LENGTH} bytes with the keys"
            ));
        }
        // The file may be an image's, and so lack a revocation.
        let mut trust = refresh_trust(trust)?;
        trust.set_enrolled_relays([record.clone()], get_now().wall);
        check_enrollment(&trust, &record)?;
        let setup = NodeSetup {
            identity,
            trust,
            bind_address,
            fixed_address: Some(bind_address),
            find_contacts: |_| Vec::new(),
        };
        Ok(Some(setup))
    }
}

/// Fails once the relay with `record` may no longer serve under `trust`.
pub(super) fn check_enrollment(trust: &Trust, record: &Delegated<Enrollment>) -> Result<()> {
    if let Err(error) = trust.verify_credential(&record.credential, get_now().wall) {
        return Err(anyhow::Error::new(error).context("the enrollment credential is not valid"));
    }
    let (relay, address) = (record.relay(), record.relay().contact.address);
    if trust.enrolled_relays().find_record(&relay.signing_key).is_some() {
        return Ok(());
    }
    match trust.manifest().and_then(|manifest| EndpointPolicy::new(manifest).check_relay(relay).err()) {
        Some(cause) => Err(failure!(InvalidInput, "--advertise or --acme: {cause}")),
        None => Err(failure!(InvalidInput, "the manifest gives an address of this relay, {address}, to another node")),
    }
}

/// Makes `sample` healthy only while a listed relay sends viewers here.
pub(super) fn add_enrollment_state(state: EnrollmentState, sample: &mut Sample) {
    sample.gauges.push((
        "registrations",
        "The listed relays that have accepted this one",
        state.acceptance_count as u64,
    ));
    if sample.health == Health::Serving && state.acceptance_count == 0 {
        sample.health = if state.refusal_count > 0 { Health::EnrollmentFull } else { Health::Unregistered };
    }
}
