#include "bench/hosts.h"

#include <fstream>
#include <set>
#include <thread>

#include "base/parallel.h"
#include "config/secrets.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration meet_patience = 300s;
constexpr Duration greet_patience = 10s;
// The others wait while the first reads the journals. A lost machine shows in seconds, through TCP.
constexpr Duration step_patience = 3600s;
constexpr int clock_readings = 5;
constexpr std::size_t piece_bytes = 1 << 20;

Result<> check_options(const HostOptions& options) {
    const auto& names = options.names;
    if (names.size() < 2) return failure("--hosts needs at least two names");
    if (std::set(names.begin(), names.end()).size() != names.size()) {
        return failure("--hosts names a machine twice");
    }
    if (options.me >= names.size()) return failure("--me must be from 0 to {}", names.size() - 1);
    if (options.centre >= names.size()) return failure("--centre-hosts leaves none for gateways");
    return {};
}

Result<> send_json(Link& link, const Json& value, Duration patience) {
    return link.send(value.dump(-1, ' ', false, Json::error_handler_t::replace),
                     runtime::now() + patience);
}

Result<Json> receive_json(Link& link, Duration patience) {
    return link.receive(runtime::now() + patience).map([](const std::string& text) {
        return Json::parse(text);
    });
}

}  // namespace

Result<Hosts> Hosts::meet(const HostOptions& options) {
    Hosts hosts(options);
    if (!hosts.are_several()) return hosts;
    return check_options(options)
        .and_then([&] { return config::read_secret(options.secret); })
        .and_then([&](const runtime::Secret& secret) {
            const runtime::TlsKey key = config::derive_key(secret, "bench hosts");
            return hosts.is_first() ? hosts.admit_others(key) : hosts.join_first(key);
        })
        .map([&] { return std::move(hosts); });
}

Result<> Hosts::admit_others(const runtime::TlsKey& key) {
    // A machine's own name often resolves to loopback there.
    const bool is_local = runtime::Address{options_.names[1]}.is_loopback();
    const auto listener =
        runtime::listen_on({is_local ? options_.names[0] : "0.0.0.0", options_.port});
    if (!listener) return tl::unexpected(listener.error());
    const auto tls = runtime::TlsContext::keyed_server(key);
    const Instant deadline = runtime::now() + meet_patience;
    for (std::uint32_t missing = 1; missing < options_.names.size();) {
        if (runtime::now() > deadline) return failure("{} has not come", options_.names[missing]);
        Descriptor socket = runtime::accept_from(listener->get());
        if (!socket) {
            std::this_thread::sleep_for(10ms);
            continue;
        }
        Link link(std::move(socket), tls);
        const auto host = receive_json(link, greet_patience);
        if (!host) {
            fmt::print(stderr, "A caller was turned away: {}\n", host.error());
            continue;
        }
        if (*host >= options_.names.size() || !links_.emplace(*host, std::move(link)).second) {
            return failure("--me {} came twice, or with other --hosts", host->dump());
        }
        while (links_.contains(missing)) ++missing;
    }
    return {};
}

Result<> Hosts::join_first(const runtime::TlsKey& key) {
    const runtime::Address first{options_.names[0], options_.port};
    const auto address = runtime::resolve(first);
    if (!address) return tl::unexpected(address.error());
    for (const Instant deadline = runtime::now() + meet_patience;;) {
        Link link(runtime::begin_dial(*address), runtime::TlsContext::keyed_client(key));
        const Result<> greeted = send_json(link, options_.me, meet_patience);
        if (greeted) {
            links_.emplace(0, std::move(link));
            return {};
        }
        if (link.was_refused()) return failure("{} has another --secret", first.text());
        if (runtime::now() > deadline) return failure("{}: {}", first.text(), greeted.error());
        std::this_thread::sleep_for(200ms);
    }
}

Result<> Hosts::send(std::uint32_t host, const Json& value) {
    return send_json(links_.at(host), value, step_patience).map_error([&](const std::string& why) {
        return fmt::format("{}: {}", options_.names[host], why);
    });
}

Result<Json> Hosts::receive(std::uint32_t host) {
    auto value = receive_json(links_.at(host), step_patience);
    if (value && !value->contains("abandoned")) return value;
    return failure("{}: {}", options_.names[host],
                   value ? value->at("abandoned").get<std::string>() : value.error());
}

void Hosts::abandon(const std::string& cause) {
    for (auto& [host, link] : links_) std::ignore = send_json(link, {{"abandoned", cause}}, 1s);
}

Result<Json> Hosts::pool(const Json& own) {
    if (!is_first()) return send(0, own).and_then([&] { return receive(0); });
    Json all = Json::array();
    all.push_back(own);
    for (const auto& [host, link] : links_) {
        auto value = receive(host);
        if (!value) return value;
        all.push_back(*value);
    }
    for (const auto& [host, link] : links_) {
        if (auto sent = send(host, all); !sent) return tl::unexpected(sent.error());
    }
    return all;
}

// By the quickest of a few round trips.
Result<Hosts::Lead> Hosts::read_clock(std::uint32_t host) {
    std::vector<Lead> leads;
    for (int reading = 0; reading < clock_readings; ++reading) {
        const Instant asked = runtime::now();
        const auto time_ns = send(host, nullptr).and_then([&] { return receive(host); });
        if (!time_ns) return tl::unexpected(time_ns.error());
        const Instant theirs(Duration(time_ns->get<std::int64_t>()));
        leads.push_back({theirs - runtime::now(), theirs - asked});
    }
    return std::ranges::min(leads, {}, [](const Lead& lead) { return lead.most - lead.least; });
}

Result<std::vector<Hosts::Lead>> Hosts::compare_clocks() {
    std::vector<Lead> leads;
    for (int reading = 0; !is_first() && reading < clock_readings; ++reading) {
        const auto told =
            receive(0).and_then([&](auto&&) { return send(0, nanos(runtime::now())); });
        if (!told) return tl::unexpected(told.error());
    }
    for (std::uint32_t host = 1; is_first() && host <= links_.size(); ++host) {
        const auto lead = read_clock(host);
        if (!lead) return tl::unexpected(lead.error());
        leads.push_back(*lead);
    }
    return leads;
}

Result<Hosts::Start> Hosts::agree_on_start(Duration notice) {
    const auto leads = compare_clocks();
    if (!leads) return tl::unexpected(leads.error());
    if (!is_first()) {
        return receive(0).map([](const Json& time_ns) {
            return Start{Instant(Duration(time_ns.get<std::int64_t>()))};
        });
    }
    const Start start{runtime::now() + notice, *leads};
    for (std::uint32_t host = 0; const Lead& lead : start.leads) {
        if (auto sent = send(++host, nanos(start.time + (lead.least + lead.most) / 2)); !sent)
            return tl::unexpected(sent.error());
    }
    return start;
}

Result<> Hosts::collect(const fs::path& folder) {
    // Each sends only when it is asked, since TCP gives up on a reader that keeps it waiting.
    if (!is_first()) return receive(0).and_then([&](auto&&) { return send_files(folder); });
    std::vector<Result<>> outcomes(links_.size());
    on_all_cores(outcomes.size(), [&](std::uint32_t index) {
        outcomes[index] =
            send(index + 1, nullptr).and_then([&] { return receive_files(index + 1, folder); });
    });
    const auto failed = std::ranges::find_if(outcomes, std::logical_not());
    return failed == outcomes.end() ? Result<>() : *failed;
}

// A list of names and sizes, and then the files in pieces.
Result<> Hosts::send_files(const fs::path& folder) {
    Json sizes = Json::object();
    for (const auto& entry : fs::directory_iterator(folder)) {
        sizes[entry.path().filename().string()] = entry.file_size();
    }
    Result<> sent = send(0, sizes);
    std::string piece(piece_bytes, 0);
    for (const auto& [name, size] : sizes.items()) {
        std::ifstream file(folder / name, std::ios::binary);
        while (sent && file.read(piece.data(), piece_bytes).gcount() > 0) {
            sent = links_.at(0).send(std::string_view(piece).substr(0, file.gcount()),
                                     runtime::now() + step_patience);
        }
        if (sent && !file.eof()) return failure("can't read {}", (folder / name).string());
    }
    return sent.and_then([&] { return receive(0); }).map([](auto&&) {});
}

Result<> Hosts::receive_files(std::uint32_t host, const fs::path& folder) {
    const auto sizes = receive(host);
    if (!sizes) return tl::unexpected(sizes.error());
    for (const auto& [name, size] : sizes->items()) {
        const fs::path path = folder / fs::path(name).filename();
        std::ofstream file(path, std::ios::binary);
        for (std::uint64_t bytes = 0; bytes < size.get<std::uint64_t>();) {
            const auto piece = links_.at(host).receive(runtime::now() + step_patience);
            if (!piece) return failure("{}: {}", options_.names[host], piece.error());
            file << *piece;
            bytes += piece->size();
        }
        if (!file.flush()) return failure("can't write {}", path.string());
    }
    return send(host, nullptr);
}

}  // namespace headroom::bench
