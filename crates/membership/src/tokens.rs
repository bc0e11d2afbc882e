//! The bearer tokens that the service accepts.

use std::collections::BTreeSet;

use blindrelay_proto::id::hash_parts;

/// 32 hexadecimal digits are 128 bits.
const MIN_TOKEN_LENGTH: usize = 32;

/// Why a list of tokens is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// It has no token.
    #[error("it has no token")]
    Empty,
    /// The line with this number, from 1, is no token.
    #[error("line {0} is not a token of at least {MIN_TOKEN_LENGTH} printable ASCII characters without spaces")]
    Invalid(usize),
}

/// Holds only hashes, so the time of a comparison reveals nothing about a token.
pub struct Tokens(BTreeSet<[u8; 32]>);

fn hash_token(token: &str) -> [u8; 32] {
    hash_parts("blindrelay bearer token", &[token.as_bytes()])
}

impl Tokens {
    /// Reads one token from each line of `text` that is not empty and does not start with `#`.
    pub fn parse(text: &str) -> Result<Self, TokenError> {
        let mut hashes = BTreeSet::new();
        for (number, line) in (1..).zip(text.lines().map(str::trim)) {
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            if line.len() < MIN_TOKEN_LENGTH || !line.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(TokenError::Invalid(number));
            }
            hashes.insert(hash_token(line));
        }
        if hashes.is_empty() { Err(TokenError::Empty) } else { Ok(Self(hashes)) }
    }

    /// Returns whether `authorization`, the value of that header, has one of the tokens.
    pub fn is_authorized(&self, authorization: &str) -> bool {
        authorization.split_once(' ').is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("bearer") && self.0.contains(&hash_token(token.trim()))
        })
    }
}

#[test]
fn only_a_whole_listed_token_is_authorized() {
    let (first, second) = ("a".repeat(32), "b".repeat(40));
    let tokens = Tokens::parse(&format!("# old\r\n {first} \r\n\r\n{second}")).unwrap();
    assert!(tokens.is_authorized(&format!("Bearer {first}")) && tokens.is_authorized(&format!("bearer  {second}")));
    for header in
        [first.clone(), format!("Basic {first}"), format!("Bearer {first}a"), "Bearer ".into(), "Bearer # old".into()]
    {
        assert!(!tokens.is_authorized(&header), "{header}");
    }
    assert_eq!(Tokens::parse(&format!("{first}\nsecret")).err(), Some(TokenError::Invalid(2)));
    assert_eq!(Tokens::parse("# none\n").err(), Some(TokenError::Empty));
}
