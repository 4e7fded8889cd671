#include "operate/strays.h"

#include <thread>

#include "archive/topics.h"
#include "client/names.h"
#include "csv/reader.h"
#include "operate/filed_approvals.h"
#include "operate/journals.h"
#include "operate/trails.h"
#include "operate/unheard_ends.h"
#include "operate/words.h"
#include "runtime/clock.h"
#include "stream/repeats.h"

namespace headroom::operate {

using records::Record;

namespace {

constexpr Duration list_patience = 10s;

// What the exchanges have told one shard of an ended life.
struct Lists {
    std::set<std::uint32_t> exchanges;
    std::set<std::uint64_t> unsaved;
    std::int64_t wall_us = 0;
};

Result<Lists> read_lists(Session& session, Incarnation life, std::uint32_t shard) {
    Lists lists;
    const auto visit = [&](const journal::Entry& entry) {
        return for_each<records::Dropped>(entry.bytes, [&](const records::Dropped& dropped) {
            for (const DropEvent& event : dropped.events) {
                if (event.token.incarnation != life) continue;
                if (event.kind == DropKind::unsaved) lists.unsaved.insert(event.token.serial);
                if (!closes_login(event.kind)) continue;
                lists.exchanges.insert(dropped.exchange);
                lists.wall_us = dropped.wall_ns / 1000;
            }
        });
    };
    return read_what_is_left(session, journal::journal_of_shard(shard), visit,
                             {archive::about_life(life)})
        .map([&] { return std::move(lists); });
}

// Empty if an exchange has not listed.
Result<std::optional<Lists>> await_lists(Session& session, Incarnation life, std::uint32_t shard,
                                         Instant deadline) {
    for (;; std::this_thread::sleep_for(100ms)) {
        auto lists = read_lists(session, life, shard);
        if (!lists) return tl::unexpected(lists.error());
        const auto has_listed = [&](NodeId each) { return lists->exchanges.contains(each.index); };
        if (std::ranges::all_of(session.exchanges(), has_listed)) return std::move(*lists);
        if (runtime::now() >= deadline) return std::nullopt;
    }
}

}  // namespace

Result<> end_unsent_strays(Session& session, Incarnation writer, std::vector<Record>& all) {
    std::set<std::pair<Incarnation, std::uint64_t>> voided;
    std::map<std::pair<Incarnation, std::uint32_t>, std::vector<Record>> strays;
    for (const Record& record : all) {
        const Incarnation owner = record.token.incarnation;
        if (owner == writer) continue;
        if (record.kind == records::Kind::voided) voided.emplace(owner, record.token.serial);
        if (record.kind != records::Kind::approval || record.replaces != 0) continue;
        const auto shard = shard_at_seal(session, owner, record.account);
        if (!shard) return tl::unexpected(shard.error());
        strays[{owner, *shard}].push_back(record);
    }
    const Instant deadline = runtime::now() + list_patience;
    for (const auto& [key, orders] : strays) {
        const auto lists = await_lists(session, key.first, key.second, deadline);
        if (!lists) return tl::unexpected(lists.error());
        for (const Record& order : orders) {
            const std::uint64_t serial = order.token.serial;
            if (*lists && !(*lists)->unsaved.contains(serial) &&
                !voided.contains({key.first, serial}))
                all.push_back(
                    unheard_end(order.token, order.quantity, order.price, (*lists)->wall_us));
        }
    }
    return {};
}

// Such rows come first in a shard's file, and before a life's own approvals.
Result<> strike_filed_strays(const ArchiveFolder& folder, const Header& header,
                             std::string_view event, Serials& serials) {
    std::vector<csv::Column> columns;
    for (const auto& name : header) columns.push_back({name, false});
    const std::size_t event_at = std::ranges::find(header, "event") - header.begin();
    const std::size_t token_at = std::ranges::find(header, "token") - header.begin();
    std::set<std::uint32_t> gateways;
    for (const auto& [owner, own] : serials) {
        if (!own.empty()) gateways.insert(gateway_of(owner));
    }
    for (const auto& [journal, files] : folder.files()) {
        const Incarnation writer = journal::incarnation_of(journal);
        if (journal::is_shard(journal) ? gateways.empty() : !gateways.contains(gateway_of(writer)))
            continue;
        for (const config::Path& file : files) {
            csv::Reader reader(file, columns, csv::Scrutiny::waived);
            while (reader.next()) {
                const bool approves = reader.text(event_at) == event;
                const Token token = client::parse_token(reader.text(token_at)).value_or(Token{});
                if (approves ? token.incarnation == writer : journal::is_shard(journal)) break;
                if (approves) serials[token.incarnation].erase(token.serial);
            }
            if (!reader.ok()) return reader.status();
        }
    }
    return {};
}

Result<> drop_repeats(Session& session, const ArchiveFolder& folder, const Header& header,
                      Incarnation writer, std::vector<Record>& all) {
    const auto is_named = [](const Record& record) {
        return record.is_answer() && !stream::may_be_misnamed(record);
    };
    const auto is_stray = [&](const Record& record) {
        return is_named(record) && record.token.incarnation != writer;
    };
    Serials strays;
    for (const Record& record : all) {
        if (is_stray(record)) strays[record.token.incarnation].insert(record.token.serial);
    }
    FiledApprovals filed;
    for (auto& each : strays) {
        const Incarnation owner = each.first;
        std::set<std::uint64_t>& serials = each.second;
        const journal::JournalId own = journal::journal_of(owner);
        if (!journal::Placement(session.file().settings.topology, own).valid()) continue;
        const auto strike = [&](const Record& record, const auto&) {
            if (is_named(record) && record.token.incarnation == owner)
                serials.erase(record.token.serial);
        };
        const std::size_t losses = session.losses();
        const auto read = read_gateway_records(
            session, owner, strike, {archive::about_serials(owner, *serials.begin(), UINT64_MAX)});
        if (!read) return tl::unexpected(read.error());
        if (session.losses() == losses) continue;
        for (const std::uint64_t serial : serials) filed.want({owner, serial});
    }
    const std::string_view event = verdict_name(Verdict::approve, session.file().settings.shadow);
    return filed.search(folder, header)
        .and_then([&] { return strike_filed_strays(folder, header, event, strays); })
        .map([&] {
            std::erase_if(all, [&](const Record& record) {
                const Token& token = record.token;
                return is_stray(record) && (filed.find(token) != nullptr ||
                                            !strays[token.incarnation].contains(token.serial));
            });
        });
}

}  // namespace headroom::operate
