//! Serves the web pages for `dev`, each site on an origin of its own.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};
use serde_json::json;

use crate::context::MANIFEST_PATH;
use crate::daemon::http::start_http_server;
use crate::failure::failure;

/// Tells a built player from the directory of its sources.
const MODULE_NAME: &str = "viewer_bg.wasm";
const BUILD_SCRIPT_PATH: &str = "scripts/build-player.sh";
/// Only files with these extensions are served.
const CONTENT_TYPES: [(&str, &str); 4] =
    [("css", "text/css"), ("html", "text/html"), ("js", "text/javascript"), ("wasm", "application/wasm")];

/// Returns the sources of this binary if they are still on this host, as after `cargo install --git`.
fn find_checkout() -> Option<&'static Path> {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).filter(|path| path.join(BUILD_SCRIPT_PATH).is_file())
}

/// Returns the command that builds the pages where [`Sites::load`] finds them.
pub fn get_build_command() -> String {
    let path = find_checkout().unwrap_or(Path::new("")).join(BUILD_SCRIPT_PATH);
    shlex::try_quote(&path.to_string_lossy()).map_or_else(|_| BUILD_SCRIPT_PATH.to_owned(), Into::into)
}

/// The links to the pages that are built.
#[derive(Default)]
pub struct Links {
    pub player: Option<String>,
    pub call: Option<String>,
    pub desk: Option<String>,
    pub studio: Option<String>,
}

/// The files whose contents go into the links.
pub struct SecretPaths {
    pub ticket: &'static str,
    pub invite: &'static str,
    pub reporter: &'static str,
    pub invite_list: &'static str,
    pub publisher: &'static str,
}

/// The files of the built sites.
#[derive(Default)]
pub struct Sites {
    player: Option<Site>,
    call_and_desk: Option<(Site, Site)>,
    studio: Option<Site>,
}

impl Sites {
    /// Reads the player in `directory`, or else looks where a release archive, a package and the build script put it. The sites
    /// `call`, `desk` and `studio` are beside it.
    pub fn load(directory: Option<PathBuf>) -> Result<Self> {
        let has_player = |directory: &PathBuf| directory.join(MODULE_NAME).is_file();
        if let Some(directory) = directory.as_ref().filter(|directory| !has_player(directory)) {
            return Err(failure!(InvalidInput, "--player {directory:?} has no {MODULE_NAME}; expected a built player"));
        }
        let executable = std::env::current_exe()?;
        let installed = ["player", "../share/blindrelay/player"].map(|path| executable.with_file_name(path));
        let defaults = installed
            .into_iter()
            .chain(["dist/player".into()])
            .chain(find_checkout().map(|path| path.join("dist/player")));
        let Some(directory) = directory.or_else(|| { defaults }.find(has_player)) else {
            return Ok(Self::default());
        };
        let read_site = |path: PathBuf| path.join("index.html").is_file().then(|| Site::read_files(&path)).transpose();
        let call_and_desk = read_site(directory.join("../call"))?.zip(read_site(directory.join("../desk"))?);
        let studio = read_site(directory.join("../studio"))?;
        Ok(Self { player: read_site(directory)?, call_and_desk, studio })
    }

    /// Serves the sites on loopback, and returns links with the secrets in the files at `paths`.
    pub fn start_servers(self, paths: &SecretPaths) -> Result<Links> {
        let format_link = |url: &str, paths: &[&str]| -> Result<_> {
            let texts = paths.iter().map(|path| Ok(std::fs::read_to_string(path)?.trim().to_owned()));
            Ok(Some(format!("{url}#{}", texts.collect::<Result<Vec<_>>>()?.join("&"))))
        };
        let mut links = Links::default();
        if let Some(player) = self.player {
            links.player = format_link(&player.start_server()?, &[paths.ticket])?;
        }
        if let Some((call, desk)) = self.call_and_desk {
            let call_url = call.start_server()?;
            let settings = json!({ "callUrl": call_url, "isDemo": true }).to_string();
            let start_server = |mut site: Site| {
                site.0.insert("/settings.json".to_owned(), ("application/json", settings.clone().into()));
                site.start_server()
            };
            links.call = format_link(&call_url, &[paths.invite])?;
            links.desk = format_link(&start_server(desk)?, &[paths.reporter, paths.invite_list])?;
            if let Some(studio) = self.studio {
                links.studio = format_link(&start_server(studio)?, &[paths.publisher])?;
            }
        }
        Ok(links)
    }
}

/// The content type and the contents of each file, by URL path.
#[derive(Default)]
struct Site(HashMap<String, (&'static str, Bytes)>);

impl Site {
    fn read_files(directory: &Path) -> Result<Self> {
        let mut site = Self::default();
        site.add_directory(directory, "")?;
        Ok(site)
    }

    fn add_directory(&mut self, directory: &Path, url_prefix: &str) -> Result<()> {
        for entry in directory.read_dir()? {
            let entry = entry?;
            let (path, url_path) = (entry.path(), format!("{url_prefix}/{}", entry.file_name().display()));
            let has_extension = |(extension, _): &(&str, &str)| path.extension() == Some(extension.as_ref());
            if entry.file_type()?.is_dir() {
                self.add_directory(&path, &url_path)?;
            } else if let Some((_, content_type)) = CONTENT_TYPES.into_iter().find(has_extension) {
                self.0.insert(url_path, (content_type, std::fs::read(path)?.into()));
            }
        }
        Ok(())
    }

    /// Serves the files and the manifest of the working directory on loopback, and returns the page's URL.
    fn start_server(self) -> Result<String> {
        let files = Arc::new(self);
        let address = start_http_server((Ipv4Addr::LOCALHOST, 0).into(), std::future::pending::<()>(), move |path| {
            files.create_response(path)
        })?;
        Ok(format!("http://{address}/"))
    }

    fn create_response(&self, path: &str) -> Response<Full<Bytes>> {
        let mut response = Response::default();
        let file = match path {
            // `manifest sign` replaces it while the site runs.
            "/manifest" => std::fs::read(MANIFEST_PATH).ok().map(|contents| ("text/plain", contents.into())),
            "/" => self.0.get("/index.html").cloned(),
            _ => self.0.get(path).cloned(),
        };
        match file {
            Some((content_type, contents)) => {
                *response.body_mut() = Full::new(contents);
                response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
                response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
            }
            None => *response.status_mut() = StatusCode::NOT_FOUND,
        }
        response
    }
}
