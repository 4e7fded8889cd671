// A FIX service in front of a scripted cluster, and a bare client for it with no socket between.
#pragma once

#include <fmt/chrono.h>

#include <numeric>

#include "fix/framing.h"
#include "fix/service.h"
#include "frontend/scripted_backend.h"
#include "support/temporary_folder.h"

namespace headroom::frontend {

inline constexpr std::int64_t noon_us = 1'800'014'400'000'000;  // 20270115-12:00:00

// Adds the length and the checksum. Write | for the separator.
inline std::string fix_frame(const std::string& body, const std::string& version = "FIX.4.4") {
    std::string text = fmt::format("8={}|9={:07}|{}", version, body.size(), body);
    std::replace(text.begin(), text.end(), '|', '\001');
    const unsigned sum = std::accumulate(text.begin(), text.end(), 0U);
    return text + fmt::format("10={:03}\001", sum % 256);
}

// `fields` ends with a separator.
inline std::string fix_text(char type, int sequence, const std::string& sender,
                            const std::string& fields, std::int64_t wall_us = noon_us) {
    return fix_frame(fmt::format("35={}|34={}|49={}|52={:%Y%m%d-%H:%M:%S}|56=HEADROOM0|{}", type,
                                 sequence, sender, fmt::gmtime(std::time_t{wall_us / 1'000'000}),
                                 fields));
}

class FixRig {
public:
    using Message = std::map<int, std::string>;

    FixRig() { start(101); }
    ~FixRig() { finish_syncs(); }
    FixRig(const FixRig&) = delete;
    FixRig& operator=(const FixRig&) = delete;

    // A new process, on the same folder.
    void start(std::uint64_t incarnation) {
        stop();
        backend.emplace(incarnation);
        switchboard_.emplace(*backend, test_clients.size());
        for (const Credentials& client : test_clients) permits_.emplace_back(client, *backend);
        const auto runner = [this](fix::DiskJob job) {
            holds_syncs ? held_syncs_.push_back(std::move(job)) : job();
        };
        service = fix::make_service(
            *switchboard_, permits_,
            fix::open_stores(test_clients, {folder.path(), memory.path(), !rebooted_, runner},
                             {now, wall_us * 1000})
                .value(),
            0, [this] { return wall_us; });
    }
    // Only those that have begun.
    void finish_held_syncs() {
        for (fix::DiskJob& job : std::exchange(held_syncs_, {})) job();
    }
    void finish_syncs() {
        holds_syncs = false;
        finish_held_syncs();
    }
    void stop() {
        finish_syncs();
        session.reset();
        service.reset();
        permits_.clear();
    }
    void reboot() {
        stop();
        std::filesystem::remove_all(memory.path());
        rebooted_ = true;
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
        while (turn() && held_syncs_.empty()) continue;
    }
    // As one turn of the server.
    bool turn() {
        Bytes in(reinterpret_cast<const std::uint8_t*>(input.data()), input.size());
        const bool more = session->on_input(now, in);
        input.erase(0, input.size() - in.size());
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

    support::TemporaryFolder folder;
    support::TemporaryFolder memory;
    Credentials client = test_clients[0];
    int sequence = 0;
    bool holds_syncs = false;
    Instant now;
    std::int64_t wall_us = noon_us;
    std::string input;       // What the session has not taken yet.
    std::string transcript;  // All that has been received.
    Message last;
    std::optional<ScriptedBackend> backend;

private:
    bool rebooted_ = false;
    std::vector<fix::DiskJob> held_syncs_;
    std::optional<Switchboard> switchboard_;
    std::vector<Permit> permits_;

public:
    std::unique_ptr<Service> service;
    std::unique_ptr<Session> session;
};

}  // namespace headroom::frontend
