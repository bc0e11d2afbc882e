//! Short links to the player and to the call page.

use serde_json::Value;

use crate::support::{Cluster, Port, Process, Workspace, is_tool_missing, wait_until};

#[test]
fn link_is_short_once_the_manifest_lists_its_issuer_and_plays_with_the_sites_manifest() {
    if is_tool_missing("python3") {
        return;
    }
    let (cluster, site, port) = (Cluster::start(2, 1), Workspace::new(), Port::reserve());
    let url = format!("http://127.0.0.1:{}/", port.number);
    let (_, long_link) = cluster.run_to_exit(&format!("subscriber add ada@example.org --channel news --link {url}"));
    assert!(long_link.get_stderr().contains("the links are long"), "{}", long_link.get_stderr());
    cluster.write_file("ada.txt", long_link.get_stdout());
    site.write_file("manifest", cluster.read_file("manifest"));

    cluster.run_command("manifest sign hosts.txt");
    // A later manifest keeps the issuer even if the list of credentials is lost.
    std::fs::remove_file(cluster.get_path("organization.credentials")).unwrap();
    cluster.run_command("manifest sign hosts.txt");
    cluster.run_command("manifest push");
    cluster.write_file("members.csv", "ben@example.org\n");
    cluster.run_command(&format!("subscriber import members.csv --channel news --link {url} --output links.csv"));
    let link = cluster.read_file("links.csv").trim_end().rsplit(',').next().unwrap().to_owned();
    assert_eq!(link.len(), url.len() + 203, "{link}");

    cluster.assert_failure(&format!("watch {link}"), 2, "save it in a file");
    cluster.assert_failure("watch links.csv", 3, "pass a copy with --manifest");
    cluster.write_file("cut.txt", &link[..link.len() - 1]);
    cluster.assert_failure("watch cut.txt", 2, "characters are missing");
    let server = Process::spawn(
        &mut site.create_command("python3", &format!("-m http.server --bind 127.0.0.1 {}", port.number)),
    );
    let get_site_state = || {
        let output = cluster.run_to_exit(&format!("status --json --site {url}")).1.get_stdout_text();
        serde_json::from_str::<Value>(&output).unwrap()["sites"][0]["state"].clone()
    };
    wait_until(|| get_site_state() == "outdated", || server.get_stderr());
    cluster.assert_failure("watch links.csv", 2, "does not list the link's issuer");

    site.write_file("manifest", cluster.read_file("manifest"));
    assert_eq!(get_site_state(), "current");
    let _publisher = cluster.start_publisher("--video-kbps 0");
    cluster.write_file("fragment.txt", link.split_once('#').unwrap().1);
    for arguments in ["ada.txt", "links.csv", "fragment.txt --manifest manifest"] {
        cluster.spawn_process(&format!("watch {arguments}")).wait_for_state("playing");
    }
    assert!(!server.get_stderr().contains(&link[url.len() + 1..][..16]), "{}", server.get_stderr());
}

#[test]
fn links_from_before_the_push_play_with_the_nodes_manifest() {
    let cluster = Cluster::start(1, 3);
    let _publisher = cluster.start_publisher("--video-kbps 0");
    cluster.write_file("pushed.manifest", cluster.read_file("manifest"));
    cluster.run_command("manifest sign hosts.txt");
    let flags = "--channel news --link https://localhost:1/";
    cluster.write_file("add.csv", cluster.run_command(&format!("subscriber add ada@example.org {flags}")));
    cluster.write_file("members.csv", "ada@example.org\nben@example.org\n");
    cluster.run_command(&format!("subscriber import members.csv {flags} --output import.csv"));
    cluster.write_file("members.csv", "ada@example.org\nben@example.org\ncleo@example.org\n");
    cluster.run_command(&format!("subscriber sync members.csv {flags} --output sync.csv"));
    for name in ["add", "import", "sync"] {
        cluster.spawn_process(&format!("watch {name}.csv --manifest pushed.manifest")).wait_for_state("playing");
    }
}

#[test]
fn invite_link_dials_without_its_site() {
    let cluster = Cluster::start(3, 1);
    let link = cluster.run_command(&format!("invite create ada --link http://127.0.0.1:{}/", Port::reserve().number));
    assert!(link.contains("/#i1") && link.len() < 500, "{link}");
    let source = Workspace::new();
    source.write_file("link.txt", link);
    let _listener = cluster.spawn_process("call listen");
    source.spawn_process("call dial link.txt").wait_for_state("connected");
}
