//! The limits on the links and the resumption tokens of one ticket.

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

#[test]
fn further_links_of_a_ticket_get_no_further_resumption_tokens() {
    let mut network = Network::with_viewer_limit(100);
    let identity = Identity::generate(&mut network.entropy);
    let (subscriber, serial) = (SubscriberId([1; 16]), Serial(1));
    let ticket = Ticket { channel: CHANNEL, subscriber, serial, expiry: EXPIRY, identity: *identity.public() };
    let ticket = network.issue_signer(Role::Administrator).sign(ticket);
    let [first_link, second_link] =
        [(); 2].map(|()| network.connect(CHANNEL, Admission::Ticket(ticket.clone()), &identity));
    let targets = vec![network.hostile_identity.public().exchange.into()];
    let [first, second, other] = [first_link, second_link, network.connect_viewer()].map(|link| {
        network.send_message(link, &Message::ResumptionRequest(targets.clone()));
        // A grant waits for a batch to carry it.
        network.run_for(200);
        let grant = network.find_messages(link).find(|message| matches!(message, Message::ResumptionGrant(_)));
        let Some(Message::ResumptionGrant(grant)) = grant else { panic!("no grant") };
        grant.clone().into_tokens(&targets)[&targets[0]].create_proof(&[0; 32])
    });
    assert!(first == second && first != other);
}
