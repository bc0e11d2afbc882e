//! The identity from which a gateway derives the keys of its stateless resets.

use std::net::SocketAddr;

use blindrelay_proto::Identity;
use blindrelay_proto::id::hash_parts;

/// 122 random bits, which the kernel draws at each boot.
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// Containers share the boot ID, and may each bind the same address.
const NETWORK_NAMESPACE_PATH: &str = "/proc/self/ns/net";

/// Returns the identity of each process that binds `address` on this host until its next boot. No two of them run at once.
///
/// The host's other users can derive it. With a connection ID from the wire, they could end that session, but not read it.
/// Returns `None` for port 0, and outside Linux.
pub fn derive_identity(address: SocketAddr) -> Option<Identity> {
    if address.port() == 0 {
        return None;
    }
    let boot_id = std::fs::read(BOOT_ID_PATH).ok().filter(|id| !id.is_empty())?;
    let namespace = std::fs::read_link(NETWORK_NAMESPACE_PATH).ok()?;
    let address = address.to_string();
    let parts = [&boot_id, namespace.as_os_str().as_encoded_bytes(), address.as_bytes()];
    Some(Identity::from_seed(hash_parts("blindrelay gateway identity", &parts).into()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_gateways_of_one_address_share_an_identity() {
        let derive_key = |address: &str| derive_identity(address.parse().unwrap()).map(|identity| *identity.public());
        let key = derive_key("127.0.0.1:443").unwrap();
        assert_eq!(derive_key("127.0.0.1:443").unwrap(), key);
        assert_ne!(derive_key("127.0.0.1:444").unwrap(), key);
        assert_ne!(derive_key("127.0.0.2:443").unwrap(), key);
        assert_eq!(derive_key("127.0.0.1:0"), None);
    }
}
