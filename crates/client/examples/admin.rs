//! Issues a ticket and removes its holder. Reads `administrator.key` and `manifest` from the current directory.

use std::time::Duration;

use blindrelay_client::admin::{Admin, Subscriber};
use blindrelay_client::get_now;
use blindrelay_client::store::{CredentialFile, ManifestFile, Record};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let now = get_now().wall;
    let trust = ManifestFile::load("manifest")?.to_trust(now)?;
    let admin = Admin::start(CredentialFile::load("administrator.key")?, trust)?;
    let channel = admin.get_channel("briefing");

    let subscriber = Subscriber { name: "eve@example.org".into(), public_key: None };
    let tickets = admin.issue_tickets(channel, &[subscriber], now + Duration::from_secs(86_400)).await?;
    println!("{}", *tickets[0].to_text());
    admin.remove_subscribers(channel, &["eve@example.org"]).await?;
    Ok(())
}
