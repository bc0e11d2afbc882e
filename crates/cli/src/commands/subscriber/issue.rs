//! `subscriber add` and `readmit`, and what all commands that issue tickets share.

use anyhow::Result;
use blindrelay_client::admin::{
    ChannelAdmin, ChannelError, IssueKind, Subscriber, TicketSink, apply_issue, plan_issue,
};
use blindrelay_client::store::TicketFile;
use blindrelay_proto::UnixTime;
use zeroize::Zeroizing;

use super::messages::{convert_error, wrap_sink_error};
use super::store::SubscriberStore;
use super::{SingleTicketOptions, TicketFormat, TicketOptions};
use crate::commands::delivery::SecretDestination;
use crate::context::{AdminSession, Context, ExpiryPolicy};
use crate::output::Output;

/// An administrator's session with the options of the tickets that it issues.
pub struct Issuer<'a> {
    pub session: AdminSession,
    pub expiry: UnixTime,
    options: &'a TicketOptions,
}

impl<'a> Issuer<'a> {
    pub fn open(context: &Context, options: &'a TicketOptions) -> Result<Self> {
        let session = context.create_admin(&options.target.admin, ExpiryPolicy::Refuse)?;
        if session.credential.channel_root.is_none() && session.admin.trust().list_distributors().next().is_some() {
            context.output.print_warning(format_args!(
                "{:?} is from before release 0.4.0, so its tickets cannot use the key distributors; issue another with \
                 `credential create administrator --name NAME`",
                options.target.admin.credential
            ));
        }
        Ok(Self { expiry: context.limit_expiry(options.valid_for, &session.credential), session, options })
    }

    pub fn create_format(&self, context: &Context) -> TicketFormat<'_> {
        let (player_url, admin) = (self.options.link.as_ref(), &self.session.admin);
        TicketFormat { player_url, admin, output: context.output, shortener: Default::default() }
    }

    pub fn open_channel(&self, context: &Context) -> Result<ChannelAdmin<'_>> {
        let store = SubscriberStore::for_credential(&self.session.credential, &self.options.target.channel);
        store.open_channel(context, &self.session.admin)
    }

    /// Issues one ticket, and passes its text to the function that `prepare_delivery` returns once the issue is planned.
    pub async fn deliver_ticket<F: FnOnce(Zeroizing<String>) -> Result<()> + Send>(
        &self,
        context: &Context,
        subscriber: &Subscriber,
        kind: IssueKind,
        prepare_delivery: impl FnOnce() -> Result<F>,
    ) -> Result<()> {
        let channel = self.open_channel(context)?;
        let explain_error = |error| convert_error(error, channel.list());
        let plan = plan_issue(&channel, subscriber, kind).await.map_err(explain_error)?;
        let sink = SingleTicketSink {
            output: context.output,
            name: &subscriber.name,
            format: self.create_format(context),
            text: None,
            deliver: prepare_delivery()?,
        };
        apply_issue(&channel, &plan, self.expiry, sink).await.map_err(explain_error)?;
        self.session.store_manifest(context);
        Ok(())
    }
}

/// Passes the ticket of the subscriber `name` to `deliver`.
struct SingleTicketSink<'a, F> {
    output: Output,
    name: &'a str,
    format: TicketFormat<'a>,
    text: Option<Zeroizing<String>>,
    deliver: F,
}

impl<F: FnOnce(Zeroizing<String>) -> Result<()> + Send> TicketSink for SingleTicketSink<'_, F> {
    fn append_tickets(&mut self, tickets: &[(usize, &TicketFile)]) -> Result<(), ChannelError> {
        if let [(_, ticket)] = tickets {
            if self.format.player_url.is_some() && ticket.identity.is_none() {
                self.output.print_warning("the ticket is for the subscriber's own key, so it is not a link");
            }
            self.text = Some(self.format.format_ticket(ticket));
        }
        Ok(())
    }

    fn commit(self) -> Result<(), ChannelError> {
        let text = self.text.ok_or_else(|| ChannelError::Removed(self.name.to_owned()))?;
        (self.deliver)(text).map_err(wrap_sink_error)
    }
}

pub async fn issue_ticket(context: &Context, options: SingleTicketOptions, kind: IssueKind) -> Result<()> {
    let issuer = Issuer::open(context, &options.ticket)?;
    let (subscriber, expiry) = (&Subscriber { name: options.email, public_key: options.public_key }, issuer.expiry);
    let prepare_delivery = || {
        let mut destination = SecretDestination::new(options.output)?;
        Ok(move |text| {
            destination.stage(text)?;
            destination.commit(context, "ticket", &subscriber.name, expiry)
        })
    };
    issuer.deliver_ticket(context, subscriber, kind, prepare_delivery).await
}
