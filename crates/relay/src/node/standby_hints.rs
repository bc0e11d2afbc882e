//! Tells viewers of a relay of the zone that has returned, so that they open a session and a spare link to it again.
//!
//! A page cannot poll a dead relay, because the browser penalizes each failed handshake.

use blindrelay_proto::ExchangeKey;
use blindrelay_session::MessageEndpoint;
use blindrelay_session::message::Message;

use super::RelayNode;
use crate::admission::PeerRole;

/// The viewers get their hints in this many groups, one in each update, which spreads their handshakes over 6.5 s.
const GROUP_COUNT: u64 = 13;
/// A page needs up to 10 s to notice that its old session is dead, and ignores a hint until then.
const REPEAT_COUNT: u64 = 3;

/// The relays whose return is being announced, each with the number of updates that remain.
pub(super) type StandbyHints = std::collections::BTreeMap<ExchangeKey, u64>;

impl RelayNode {
    /// Sends the hints of one update in which the worker balances its load.
    pub(super) fn send_standby_hints(&mut self) {
        for key in self.capacity.survey.take_returned_relays() {
            self.standby_hints.insert(key, GROUP_COUNT * REPEAT_COUNT);
        }
        let survey = &self.capacity.survey;
        self.standby_hints.retain(|key, update_count| *update_count > 0 && survey.has_spare_capacity(key));
        for (key, update_count) in &mut self.standby_hints {
            *update_count -= 1;
            let viewers = self.peers.iter().filter(|(_, peer)| peer.grant.role == PeerRole::Viewer);
            for (link, _) in viewers.filter(|(link, _)| link.0 % GROUP_COUNT == *update_count % GROUP_COUNT) {
                self.endpoint.send(*link, &Message::StandbyRelay(*key));
            }
        }
    }
}
