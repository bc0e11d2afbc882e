//! A relay coalesces the keyframe requests of its viewers.

use blindrelay_transport::Features;

use super::*;

#[test]
fn publisher_gets_one_request_a_second_and_none_without_the_feature() {
    for (features, expected_count) in [(Features::SUPPORTED, 3), (Features::AES_GCM_SIV, 0)] {
        let mut network = Network::new();
        network.peers = Endpoint::new(EndpointConfig { features, ..EndpointConfig::default() }, network.entropy.fork());
        let (publisher, _, incarnation) = network.connect_publisher();
        let viewers = [(); 10].map(|()| network.connect_viewer());
        let renditions = Default::default();
        let subscription =
            Message::Subscribe { incarnation, start: Start::Keyframe, next_generation: None, renditions };
        viewers.iter().for_each(|viewer| network.send_message(*viewer, &subscription));
        // These take 2.5 s.
        viewers.iter().cycle().take(500).for_each(|viewer| network.send_message(*viewer, &Message::KeyframeRequest));
        let requests = network.find_messages(publisher).filter(|message| **message == Message::KeyframeRequest);
        assert_eq!(requests.count(), expected_count);
    }
}
