//! Tells the user whether a client uses UDP or TCP.

use blindrelay_client::{Carrier, CarrierEvent};
use serde_json::json;

use crate::output::Output;

pub fn print_carrier_event(output: Output, event: CarrierEvent) {
    match event {
        CarrierEvent::Changed(carrier) => {
            let text = if carrier == Carrier::Udp {
                "udp: UDP works again, and replaces TCP"
            } else {
                "tcp: UDP gets no answer; using TCP through a gateway, which stalls under packet loss"
            };
            output.print_notice(json!({ "event": "carrier", "carrier": <&str>::from(carrier) }), text);
        }
        CarrierEvent::Failed(fault) => {
            let value = json!({ "event": "gateway_failed", "message": fault.to_string() });
            output.print_notice(value, format_args!("warning: UDP gets no answer, and {fault}"));
        }
        _ => {}
    }
}
