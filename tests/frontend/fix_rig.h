// A FIX service in front of a scripted cluster, and a bare client for it with no socket between.
#pragma once

#include <fmt/chrono.h>

#include <numeric>

#include "fix/service.h"
#include "fix_codec/framing.h"
#include "frontend/scripted_backend.h"
#include "frontend/scripted_keepers.h"
#include "support/temporary_folder.h"

namespace headroom::frontend {

inline constexpr std::int64_t noon_us = 1'800'014'400'000'000;  // 20270115-12:00:00
inline const std::string bid_terms = "1=A0|55=XYZ|54=1|40=2|44=99.5|";
inline const std::string ten_lots = bid_terms + "38=10|";

// Adds the length and the checksum. Write | for the separator.
inline std::string fix_frame(const std::string& body, const std::string& version = "FIX.4.4") {
    std::string text = fmt::format("8={}|9={:07}|{}", version, body.size(), body);
    std::replace(text.begin(), text.end(), '|', '\001');
    const unsigned sum = std::accumulate(text.begin(), text.end(), 0U);
    return text + fmt::format("10={:03}\001", sum % 256);
}

// `fields` ends with a separator.
inline std::string fix_text(char type, fix::Sequence sequence, const std::string& sender,
                            const std::string& fields, std::int64_t wall_us = noon_us) {
    return fix_frame(fmt::format("35={}|34={}|49={}|52={:%Y%m%d-%H:%M:%S}|56=HEADROOM0|{}", type,
                                 sequence, sender, fmt::gmtime(std::time_t{wall_us / 1'000'000}),
                                 fields));
}

class FixRig {
public:
    using Message = std::map<int, std::string>;

    FixRig() { start(101); }
    ~FixRig() { crash(); }
    FixRig(const FixRig&) = delete;
    FixRig& operator=(const FixRig&) = delete;

    // A new process. Any other is stopped in good order first.
    void start(std::uint64_t incarnation, std::uint32_t gateway = 0) {
        stop();
        backend.emplace(incarnation).is_strict = is_strict;
        switchboard_.emplace(*backend, test_clients.size());
        for (const Credentials& client : clients) permits_.emplace_back(client, *backend);
        service = fix::make_service(
            *switchboard_, permits_, keepers,
            {.gateway = gateway,
             .ring_identity = ring_identity,
             .notebook = keeps_ring ? folder / "pending" : "",
             .old_folder = folder.path(),
             .has_lost_no_file = boot_ == 1,
             .wall_us = [this] { return wall_us; },
             .log = [this](Severity, const std::string& text) { logged += text + "\n"; },
             .reading = std::launch::deferred,
             .ended_orders_max = ended_orders_max,
             .resendable_max = resendable_max,
             .questions_max = questions_max});
    }
    Permit& permit_of(std::size_t number) { return permits_.at(number); }
    void finish_syncs() {
        keepers.holds_syncs = false;
        keepers.save();
    }
    void stop() {
        if (!service) return;
        finish_syncs();
        session.reset();
        while (!service->wind_up()) continue;
        crash();
    }
    // The keepers have only what they had saved.
    void crash() {
        session.reset();
        service.reset();
        permits_.clear();
        keepers.holds_syncs = false;
    }
    void reboot() {
        stop();
        ++boot_;
        now = {};
    }
    void log_on(const std::string& extra = "") {
        session.reset();
        input.clear();
        session = service->accept({});
        send('A', "98=0|108=30|554=" + client.secret + "|" + extra);
    }
    void send(char type, const std::string& fields) {
        feed(fix_text(type, ++sequence, client.name, fields, wall_us));
    }
    void feed(const std::string& text) {
        input += text;
        // Input may wait for the keepers, or for the client to read.
        for (int idle_turns = 0; idle_turns < 100;) {
            const std::size_t before = input.size() + session->output.size();
            if (!turn()) return;
            idle_turns = input.size() + session->output.size() == before ? idle_turns + 1 : 0;
        }
    }
    // As one turn of the server.
    bool turn() {
        Bytes in(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
        const bool more = session->on_input(now, in);
        input.erase(0, input.size() - in.size());
        while (service->on_turn()) continue;
        return more;
    }
    void pass(Duration time) {
        now += time;
        wall_us += time / 1us;
        run();
    }
    void run() {
        switchboard_->poll();
        while (service->on_turn()) continue;
        service->on_tick(now);
        while (service->on_turn()) continue;
    }
    std::vector<Message> received() {
        run();
        std::vector<Message> messages;
        const Buffer output = std::exchange(session->output, {});
        transcript.append(output.begin(), output.end());
        for (auto at = output.begin(); at != output.end();) {
            const auto end = std::find(at, output.end(), '\001');
            const std::string field(at, end);
            if (field.starts_with("8=")) messages.emplace_back();
            messages.back()[std::stoi(field)] = field.substr(field.find('=') + 1);
            at = end + 1;
        }
        return messages;
    }
    // Each message as its type and the values of those of the tags that it has.
    std::vector<std::string> replies(std::initializer_list<int> tags = {11, 150, 39}) {
        std::vector<std::string> lines;
        for (Message& message : received()) {
            std::string line = message[35];
            for (const int tag : tags) line += message.contains(tag) ? " " + message[tag] : "";
            lines.push_back(line);
            last = message;
        }
        return lines;
    }

    support::TemporaryFolder folder;  // For an earlier release's files.
    ScriptedKeepers keepers;
    std::vector<Credentials> clients{test_clients.begin(), test_clients.end()};
    Credentials client = test_clients[0];
    int sequence = 0;
    bool is_strict = false;   // From the next start on.
    bool keeps_ring = false;  // So too. Otherwise each crash loses it.
    std::uint64_t ring_identity = 0;
    std::size_t ended_orders_max = fix::ServiceOptions{}.ended_orders_max;
    std::size_t resendable_max = fix::ServiceOptions{}.resendable_max;
    std::size_t questions_max = fix::ServiceOptions{}.questions_max;
    Instant now;
    std::int64_t wall_us = noon_us;
    std::string input;       // What the session has not taken yet.
    std::string transcript;  // All that has been received.
    std::string logged;
    Message last;
    std::optional<ScriptedBackend> backend;

private:
    std::uint64_t boot_ = 1;
    std::optional<Switchboard> switchboard_;
    std::vector<Permit> permits_;

public:
    std::unique_ptr<fix::Service> service;
    std::unique_ptr<Session> session;
};

}  // namespace headroom::frontend
