# shellcheck disable=SC2034 # The scripts read the variables that these functions set.
# Clusters with gateways, and the web player in headless Chromium.
source "$(dirname "${BASH_SOURCE[0]}")/common.sh" || exit 2

# create_certificate: writes fullchain.pem and privkey.pem, and sets certificate_hash.
create_certificate() {
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 10 -subj /CN=gateway.test \
        -addext subjectAltName=IP:10.0.1.2,DNS:gateway.test -addext basicConstraints=CA:FALSE \
        -keyout privkey.pem -out fullchain.pem 2> setup.log || abort_setup "openssl: $(tail -1 setup.log)"
    certificate_hash=$(openssl x509 -in fullchain.pem -outform der | sha256sum | cut -d' ' -f1)
}

# start_gateway INDEX ARGUMENT...: starts the gateway of node INDEX (0 is the roster) on port 8400 + INDEX.
start_gateway() {
    start_on server "gateway-$1" gateway --node "127.0.0.1:$((7400 + $1))" --listen "[::]:$((8400 + $1))" \
        --metrics "127.0.0.1:$((9400 + $1))" "${@:2}"
    gateway_pids[$1]=$!
}

# start_relay INDEX
start_relay() {
    start_on server "relay-$1" relay --key "relay-$1.key"
    relay_pids[$1]=$!
}

# start_gateway_cluster RELAY_COUNT [GATEWAY_HOST] [SCHEMES]: runs a roster node, the relays and a gateway for each node
# on the host "server", and creates viewer.ticket. It sets relay_pids and gateway_pids, by node index.
start_gateway_cluster() {
    local index scheme role name urls
    relay_pids=() gateway_pids=()
    add_host server 1
    create_certificate
    {
        "$BINARY" organization create &&
            for ((index = 0; index <= $1; index++)); do
                ((index)) && role=relay name=relay-$index || role=roster name=roster
                urls=
                for scheme in ${3:-https wss}; do
                    urls+=" $scheme://${2:-10.0.1.2}:$((8400 + index))/#sha256=$certificate_hash"
                done
                echo "$role 10.0.1.2:$((7400 + index))$urls $("$BINARY" key create "$name.key")" >> hosts.txt
            done &&
            "$BINARY" manifest sign hosts.txt && "$BINARY" channel create news &&
            "$BINARY" credential create administrator && "$BINARY" credential create publisher --channel news &&
            "$BINARY" credential create reporter && "$BINARY" invite create source --output source.invite
    } > setup.log 2>&1 || abort_setup "$(tail -1 setup.log)"
    start_on server roster roster --key roster.key
    start_gateway 0
    for ((index = 1; index <= $1; index++)); do
        start_relay "$index"
        start_gateway "$index"
    done
    create_ticket viewer
}

# start_encoder [FFMPEG_ARGUMENT...]: sends H.264 and Opus to the publisher's input.
start_encoder() {
    (($#)) || set -- -c:v libx264 -preset ultrafast -tune zerolatency -pix_fmt yuv420p -g 30 -c:a libopus
    ip netns exec rep-server ffmpeg -nostdin -loglevel error -re -f lavfi -i testsrc=s=160x90:r=30 \
        -re -f lavfi -i sine=440:r=48000 "$@" -pes_payload_size 0 -muxdelay 0 -f mpegts \
        'udp://127.0.0.1:5000?pkt_size=1316' 2> encoder.log &
    disown
}

# start_browser HOST NAME: opens viewer.ticket in the player. NAME.frames gets a line for each poll with new audio
# (kind 0) or a newly drawn picture (kind 1), NAME.states one for each change of state, relay or carrier, and
# NAME.statistics holds the newest counts.
start_browser() {
    [[ -e $CHECKOUT/dist/player/viewer_bg.wasm ]] || abort_setup "dist/player is missing; run scripts/build-player.sh"
    : > "$2.frames"
    ip netns exec "rep-$1" node "$CHECKOUT/player/tests/record-player.js" viewer.ticket "$2" > "$2.log" 2>&1 &
    disown
    wait_for_line "$2.states" "${3:-playing}" 30 || abort_setup "the player does not play: $(tail -n1 "$2.states" "$2.log")"
}

# print_browser_states NAME START_TIME
print_browser_states() { awk -v start="$2" '{ $1 = sprintf("%+7.2f s", $1 - start); print }' "$1.states"; }
