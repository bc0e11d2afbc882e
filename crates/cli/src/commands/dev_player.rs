//! Serves the web player for `dev`.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};

use crate::context::MANIFEST_PATH;
use crate::daemon::http::start_http_server;
use crate::failure::failure;

/// Tells a built player from the directory of its sources.
const MODULE_NAME: &str = "viewer_bg.wasm";
/// Only files with these extensions are served.
const CONTENT_TYPES: [(&str, &str); 4] =
    [("css", "text/css"), ("html", "text/html"), ("js", "text/javascript"), ("wasm", "application/wasm")];

/// The content type and the contents of each file, by URL path.
pub struct PlayerFiles(HashMap<String, (&'static str, Bytes)>);

impl PlayerFiles {
    /// Reads the player in `directory`, or else looks where a release archive and the build script put it.
    pub fn load(directory: Option<PathBuf>) -> Result<Option<Self>> {
        let has_player = |directory: &PathBuf| directory.join(MODULE_NAME).is_file();
        if let Some(directory) = directory.as_ref().filter(|directory| !has_player(directory)) {
            return Err(failure!(InvalidInput, "--player {directory:?} has no {MODULE_NAME}; expected a built player"));
        }
        let defaults = [std::env::current_exe()?.with_file_name("player"), "dist/player".into()];
        directory.or_else(|| defaults.into_iter().find(has_player)).map(|path| Self::read_files(&path)).transpose()
    }

    fn read_files(directory: &Path) -> Result<Self> {
        let mut files = HashMap::new();
        for entry in directory.read_dir()? {
            let entry = entry?;
            let path = entry.path();
            let has_extension = |(extension, _): &(&str, &str)| path.extension() == Some(extension.as_ref());
            if let Some((_, content_type)) = CONTENT_TYPES.into_iter().find(has_extension) {
                files.insert(format!("/{}", entry.file_name().display()), (content_type, std::fs::read(path)?.into()));
            }
        }
        Ok(Self(files))
    }

    /// Serves the files and the manifest of the working directory on loopback, and returns the page's URL.
    pub fn start_server(mut self) -> Result<String> {
        self.0.insert("/manifest".to_owned(), ("text/plain", std::fs::read(MANIFEST_PATH)?.into()));
        let files = Arc::new(self);
        let address = start_http_server((Ipv4Addr::LOCALHOST, 0).into(), std::future::pending::<()>(), move |path| {
            files.create_response(path)
        })?;
        Ok(format!("http://{address}/"))
    }

    fn create_response(&self, path: &str) -> Response<Full<Bytes>> {
        let mut response = Response::default();
        match self.0.get(if path == "/" { "/index.html" } else { path }) {
            Some((content_type, contents)) => {
                *response.body_mut() = Full::new(contents.clone());
                response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
                response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
            }
            None => *response.status_mut() = StatusCode::NOT_FOUND,
        }
        response
    }
}
