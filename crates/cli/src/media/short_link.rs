//! Turns a short link into its ticket, with the manifest beside the link's page or in a file.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use blindrelay_client::store::{FileError, ShortTicket, TicketFile};
use blindrelay_proto::Entropy;

use crate::commands::site_check::fetch_site_trust;
use crate::commands::subscriber::parse_player_url;
use crate::context::read_trust;
use crate::expiry::{format_time, is_expired};
use crate::failure::{failure, flatten_message};

const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the ticket of the link in `text`, which was read from `path`.
pub async fn expand_link(text: &str, path: &Path, manifest_path: Option<&Path>) -> Result<TicketFile> {
    let ticket = ShortTicket::parse(text).map_err(|cause| FileError::format(path, cause))?;
    if is_expired(ticket.expiry()) {
        return Err(failure!(Expired, "the ticket has expired, at {}", format_time(ticket.expiry())));
    }
    let trust = match (manifest_path, find_page_url(text).map(parse_player_url)) {
        (Some(manifest_path), _) => read_trust(manifest_path)?,
        (None, Some(Ok(url))) => fetch_site_trust(&url, FETCH_TIMEOUT).await.map_err(|error| {
            let cause = flatten_message(&format!("{error:#}"));
            failure!(Unavailable, "cannot fetch the manifest beside {url}: {cause}; pass a copy with --manifest")
        })?,
        (None, _) => {
            return Err(failure!(
                InvalidInput,
                "{path:?} has no https:// address before the link's #; save the whole link, or pass --manifest"
            ));
        }
    };
    ticket.expand(&trust, &mut Entropy::from_system()).ok_or_else(|| {
        failure!(
            InvalidInput,
            "the manifest does not list the link's issuer, so it is outdated or another organization's"
        )
    })
}

/// Returns the URL before the fragment, without any part of the secret.
fn find_page_url(text: &str) -> Option<&str> {
    let head = &text[..text.find("#t1").or_else(|| text.find("%23t1"))?];
    Some(&head[head.rfind("https://").max(head.rfind("http://"))?..])
}
