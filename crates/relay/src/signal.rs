//! Forwarding of end-to-end signals. The route travels with the signal, so relays keep no state for it.

use blindrelay_proto::Route;
use blindrelay_session::message::Message;
use blindrelay_transport::{Flow, LinkId};
use bytes::Bytes;

use crate::Context;

const MAX_REQUEST_LENGTH: usize = 2048;
const MAX_REPLY_LENGTH: usize = 4096;
const MAX_LEAF_SIGNAL_LENGTH: usize = 64;
/// Signals are dropped while this much waits on the next link. Their senders retry.
/// It holds the challenges of 100,000 viewers that change relays together.
const MAX_QUEUED_LENGTH: usize = 4 * 1024 * 1024;

/// Returns whether a request's `route` and `payload` are within the limits, and counts it otherwise.
pub fn check_request(context: &mut Context<'_>, route: &Route, payload: &[u8]) -> bool {
    let is_valid = route.0.len() < Route::MAX_LENGTH && payload.len() <= MAX_REQUEST_LENGTH;
    if !is_valid {
        context.count_drop("signal_too_long");
    }
    is_valid
}

/// Forwards a request that arrived on `from` to `next_hop`, on `flow`.
pub fn forward_request(
    context: &mut Context<'_>,
    flow: Flow,
    from: LinkId,
    next_hop: Option<LinkId>,
    mut route: Route,
    payload: Bytes,
) {
    if !check_request(context, &route, &payload) {
        return;
    }
    route.0.push(from.0);
    send_signal(context, flow, next_hop.filter(|next_hop| *next_hop != from), &Message::Request { route, payload });
}

/// Forwards a reply along its route, if `is_member` holds for the next link.
pub fn forward_reply(context: &mut Context<'_>, mut route: Route, payload: Bytes, is_member: impl Fn(LinkId) -> bool) {
    if route.0.len() > Route::MAX_LENGTH || payload.len() > MAX_REPLY_LENGTH {
        return context.count_drop("signal_too_long");
    }
    let next_hop = route.0.pop().map(LinkId).filter(|link| is_member(*link));
    send_signal(context, Flow::Control, next_hop, &Message::Reply { route, payload });
}

/// Forwards a signal for `leaf`, which has crossed `hop_count` relays, to `viewer_links` and `relay_links`.
pub fn forward_leaf_signal(
    context: &mut Context<'_>,
    leaf: u32,
    hop_count: u8,
    payload: Bytes,
    viewer_links: impl Iterator<Item = LinkId>,
    relay_links: impl Iterator<Item = LinkId>,
) {
    if usize::from(hop_count) >= Route::MAX_LENGTH || payload.len() > MAX_LEAF_SIGNAL_LENGTH {
        return context.count_drop("signal_too_long");
    }
    let reply = Message::Reply { route: Route::default(), payload: payload.clone() };
    viewer_links.for_each(|link| send_signal(context, Flow::Control, Some(link), &reply));
    let message = Message::LeafSignal { leaf, hop_count: hop_count + 1, payload };
    relay_links.for_each(|link| send_signal(context, Flow::Background, Some(link), &message));
}

/// Sends `message` to `next_hop`, and counts a drop if there is none or its queue is full.
pub fn send_signal(context: &mut Context<'_>, flow: Flow, next_hop: Option<LinkId>, message: &Message) {
    match next_hop {
        Some(link) if context.endpoint.get_queued_length(link) < MAX_QUEUED_LENGTH => {
            context.endpoint.send_message(link, flow, message.encode())
        }
        Some(_) => context.count_drop("signal_queue_full"),
        None => context.count_drop("signal_without_route"),
    }
}
