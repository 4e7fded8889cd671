// A FIX service in front of a scripted cluster, and a bare client for it with no socket between.
#pragma once

#include <fmt/chrono.h>

#include <numeric>

#include "fix/framing.h"
#include "fix/service.h"
#include "frontend/scripted_backend.h"
#include "support/temporary_folder.h"

namespace headroom::frontend {

// Writes | for the separator. `fields` ends with one.
inline std::string fix_text(char type, int sequence, const std::string& sender,
                            const std::string& fields) {
    std::string body = fmt::format("35={}|34={}|49={}|52={:%Y%m%d-%H:%M:%S}|56=HEADROOM0|{}", type,
                                   sequence, sender, fmt::gmtime(std::time(nullptr)), fields);
    std::string text = fmt::format("8=FIX.4.4|9={:07}|{}", body.size(), body);
    std::replace(text.begin(), text.end(), '|', '\001');
    const unsigned sum = std::accumulate(text.begin(), text.end(), 0U);
    return text + fmt::format("10={:03}\001", sum % 256);
}

class FixRig {
public:
    using Message = std::map<int, std::string>;

    FixRig() { start(101); }

    // A new process, on the same folder.
    void start(std::uint64_t incarnation) {
        stop();
        backend.emplace(incarnation);
        router_.emplace(*backend);
        for (const Credentials& client : test_clients) permits_.emplace_back(client, *backend);
        service = fix::make_service(
            *router_, permits_,
            fix::open_stores(test_clients, {folder.path(), memory.path(), !rebooted_}).value(), 0);
    }
    void stop() {
        session.reset();
        service.reset();
        permits_.clear();
    }
    void reboot() {
        stop();
        std::filesystem::remove_all(memory.path());
        rebooted_ = true;
    }
    void log_on(const std::string& extra = "") {
        session.reset();
        session = service->accept({});
        send('A', "98=0|108=30|554=" + client.secret + "|" + extra);
    }
    void send(char type, const std::string& fields) {
        feed(fix_text(type, ++sequence, client.name, fields));
    }
    void feed(const std::string& text) {
        Bytes in(reinterpret_cast<const std::uint8_t*>(text.data()), text.size());
        while (session->on_input({}, in)) continue;
    }
    void run() {
        router_->poll();
        while (service->on_turn()) continue;
        service->on_tick({});
    }
    std::vector<Message> received() {
        run();
        std::vector<Message> messages;
        const Buffer output = std::exchange(session->output, {});
        for (auto at = output.begin(); at != output.end();) {
            const auto end = std::find(at, output.end(), '\001');
            const std::string field(at, end);
            if (field.starts_with("8=")) messages.emplace_back();
            messages.back()[std::stoi(field)] = field.substr(field.find('=') + 1);
            at = end + 1;
        }
        return messages;
    }

    support::TemporaryFolder folder;
    support::TemporaryFolder memory;
    Credentials client = test_clients[0];
    int sequence = 0;
    std::optional<ScriptedBackend> backend;

private:
    bool rebooted_ = false;
    std::optional<Router> router_;
    std::vector<Permit> permits_;

public:
    std::unique_ptr<Service> service;
    std::unique_ptr<Session> session;
};

}  // namespace headroom::frontend
