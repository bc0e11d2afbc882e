//! The limit on the links of one ticket.

use blindrelay_session::message::Refusal;

use super::*;

#[test]
fn each_ticket_of_one_key_gets_16_links() {
    let mut network = Network::with_viewer_limit(100);
    let identity = Identity::generate(&mut network.entropy);
    let signer = network.issue_signer(Role::Administrator);
    for channel in [CHANNEL, StreamId([8; 16])] {
        let (subscriber, serial) = (SubscriberId([1; 16]), Serial(1));
        let ticket = signer.sign(Ticket { channel, subscriber, serial, expiry: EXPIRY, identity: *identity.public() });
        for _ in 0..16 {
            network.connect(channel, Admission::Ticket(ticket.clone()), &identity);
        }
        let link = network.request_admission(channel, Admission::Ticket(ticket), &identity);
        assert!(network.messages.contains(&(link, Message::create_refusal(Refusal::Full))));
    }
}
