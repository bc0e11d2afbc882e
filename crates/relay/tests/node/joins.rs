//! What a relay sends to a joiner.

use super::*;

#[test]
fn stream_is_announced_unless_the_hello_came_with_a_subscription_to_it() {
    let mut network = Network::new();
    let (_, _, current) = network.connect_publisher();
    for (incarnation, expected_count) in
        [(Some(current), 0), (Some(Incarnation { number: 0, ..current }), 1), (None, 1)]
    {
        let (admission, identity) = network.issue_ticket();
        let link = network.peers.connect(network.now.instant, network.contact, 0);
        network.run_for(5);
        network.peers.send_hello(link, CHANNEL, network.relay.trust(), admission, &identity);
        if let Some(incarnation) = incarnation {
            let (start, renditions) = (Start::Keyframe, Default::default());
            network.peers.send(link, &Message::Subscribe { incarnation, start, next_generation: None, renditions });
        }
        network.run_for(50);
        let announcements = network.find_messages(link).filter(|message| matches!(message, Message::Announce(_)));
        assert_eq!(announcements.count(), expected_count, "{incarnation:?}");
    }
}
