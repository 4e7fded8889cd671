#include "operate/export.h"

#include "client/names.h"
#include "ledger/books/books.h"
#include "lookup/aftermath.h"
#include "operate/approvals.h"
#include "operate/holders.h"
#include "operate/journals.h"
#include "operate/table.h"
#include "operate/venue_names.h"
#include "operate/words.h"
#include "stream/fills.h"

namespace headroom::operate {
namespace {

using records::Kind;
using records::Record;
using stream::Fill;

// A leader answers for this many accounts in well under a millisecond.
constexpr std::size_t accounts_per_query = 128;

// What is not in its own journal is at most a ring's worth for each crash, so it fits in memory.
// The rest does not, which is why the journals are read twice.
struct Strays {
    using Key = std::pair<Incarnation, std::uint64_t>;
    static Key key_of(const Token& token) { return {token.incarnation, token.serial}; }

    std::map<Key, std::pair<Record, std::string_view>> approvals;  // With where each was found.
    std::set<Key> voided;
    std::set<Key> listed;                          // By an exchange, as beyond what was saved.
    std::map<Incarnation, std::uint64_t> decided;  // The last serial that its journal had settled.
    bool has_venue = false;                        // Some order has gone to a real one.
};

Result<> find_listed(Session& session, std::uint32_t shard, Strays& strays) {
    std::vector<std::pair<journal::Index, DropEvent>> unsaved;
    auto read = read_from(session, journal::journal_of_shard(shard), 1, [&](const auto& entry) {
        return for_each<records::Dropped>(entry.bytes, [&](const records::Dropped& dropped) {
            for (const DropEvent& event : dropped.events) {
                strays.has_venue = strays.has_venue || event.kind == DropKind::named;
                if (event.kind == DropKind::unsaved) unsaved.emplace_back(entry.index, event);
            }
        });
    });
    Holders holders(session);
    for (auto each = unsaved.begin(); read && each != unsaved.end(); ++each) {
        read = holders.approval_of(each->second, shard, each->first).map([&](const Record& found) {
            strays.approvals[Strays::key_of(found.token)] = {found, "exchange"};
            strays.listed.insert(Strays::key_of(found.token));
        });
    }
    return read;
}

Result<Strays> find_strays(Session& session, const std::vector<journal::JournalInfo>& journals) {
    Strays strays;
    Result<> read;
    for (std::uint32_t shard = 0; read && shard < session.shards(); ++shard)
        read = find_listed(session, shard, strays);
    for (auto each = journals.begin(); read && each != journals.end(); ++each) {
        const Incarnation writer = journal::incarnation_of(each->journal);
        const auto last = read_gateway_records(session, writer, [&](const Record& record, auto) {
            if (record.kind == Kind::voided) strays.voided.insert(Strays::key_of(record.token));
            if (record.kind == Kind::approval && record.token.incarnation != writer)
                strays.approvals[Strays::key_of(record.token)] = {record, "ring"};
        });
        read = last.map([&](const auto& header) { strays.decided[writer] = header.last_serial; });
    }
    return read.map([&] { return std::move(strays); });
}

Result<> write_approvals(Session& session, const std::vector<journal::JournalInfo>& journals,
                         Strays strays, Table& table) {
    std::vector<std::pair<Record, std::string_view>> batch;
    const auto write = [&] {
        VenueNames names;
        for (const auto& [record, source] : batch) {
            if (strays.has_venue) names.want(record.token);
        }
        return names.search(session).and_then([&] { return learn_new_names(session); }).map([&] {
            for (auto [record, source] : std::exchange(batch, {})) {
                if (strays.voided.contains(Strays::key_of(record.token))) source = "voided";
                write_order(table.out, *session.reference(), record);
                table.out.text(source).text(short_sale_name(record.short_sale));
                write_handling(table.out, &record);
                table.out.text(fix_fields_of(&record));
                write_venue_ids(table.out, names.of(record.token), 2);
                table.end_row();
            }
        });
    };
    Result<> written;
    for (const journal::JournalInfo& each : journals) {
        const Incarnation writer = journal::incarnation_of(each.journal);
        auto read = read_gateway_records(session, writer, [&](const Record& record, auto header) {
            if (!written || record.kind != Kind::approval || record.token.incarnation != writer)
                return;
            const Strays::Key key = Strays::key_of(record.token);
            strays.approvals.erase(key);
            const bool decided = key.second <= std::max(header.last_serial, strays.decided[writer]);
            batch.emplace_back(record, decided || strays.listed.contains(key) ? "journal" : "held");
            if (batch.size() >= Approvals::batch_rows) written = write();
        });
        if (!read) return tl::unexpected(read.error());
        if (!written) return written;
    }
    for (const auto& [key, stray] : strays.approvals) batch.push_back(stray);
    return write();
}

// A transfer is no trade, but may tell the order of one that came from outside just before.
void add_row(Fill fill, std::vector<Fill>& fills) {
    if (fill.event.role() != FillRole::transfer) return fills.push_back(std::move(fill));
    if (fill.event.token.incarnation == Incarnation{}) return;
    const auto trade = std::find_if(fills.rbegin(), fills.rend(), [&](const Fill& each) {
        return each.ids.exec_id == fill.ids.exec_id && each.exchange == fill.exchange &&
               each.event.account == fill.event.account && each.event.side == fill.event.side;
    });
    if (trade != fills.rend() && trade->event.token.incarnation == Incarnation{})
        trade->event.token = fill.event.token;
}

Result<> write_fills(Session& session, Holders& holders, const std::vector<Fill>& fills,
                     Table& table) {
    if (auto named = learn_new_names(session); !named) return named;
    Approvals approvals;
    for (const Fill& fill : fills) approvals.want(fill.event.token);
    if (auto found = approvals.search(session); !found) return found;
    const Reference& reference = *session.reference();
    for (const Fill& fill : fills) {
        const auto& [shard, exchange, entry, wall_ns, event, ids] = fill;
        const auto account = holders.of(event, shard, entry);
        if (!account) return tl::unexpected(account.error());
        table.out.text(fill.name()).integer(exchange);
        table.out.text(recorded_name(reference, *account));
        table.out.text(symbol_of(reference, event.instrument)).text(side_name(event.side));
        table.out.integer(event.quantity).price(event.price);
        table.out.text(event.token.incarnation == Incarnation{} ? ""
                                                                : client::text_of(event.token));
        table.out.text(short_sale_name(event.short_sale));
        table.out.text(wall_ns == 0 ? "" : time_text(wall_ns));
        const Record* approval = approvals.find(event.token);
        table.out.text(approval != nullptr ? client::text_of(lookup::order_id_of(*approval)) : "");
        write_venue_ids(table.out, ids);
        table.end_row();
    }
    return {};
}

}  // namespace

// The cluster starts only with the very files that it was founded with.
Result<> check_export_path(const Session& session, const config::Path& file) {
    const config::ClusterFile& cluster = session.file();
    std::vector<config::Path> needed{cluster.path, cluster.secret_path(), cluster.clients_path()};
    for (const char* table : {"instruments", "accounts", "positions"}) {
        for (const char* ending : {".csv", ".csv.zst"})
            needed.push_back(cluster.reference_folder / (std::string(table) + ending));
    }
    const auto resolved = [](const config::Path& path) {
        std::error_code ignored;
        return weakly_canonical(absolute(path, ignored), ignored);
    };
    const config::Path target = resolved(file);
    if (!target.empty() && std::ranges::count(needed, target, resolved) != 0)
        return failure("{}: the cluster starts from that file; name another", file.string());
    return {};
}

Result<std::uint64_t> write_export(const Session& session, const config::Path& file,
                                   const Header& header,
                                   const std::function<Result<>(Table&)>& fill) {
    return check_export_path(session, file).and_then([&] {
        return write_table(file, header, fill);
    });
}

Result<std::uint64_t> export_approvals(Session& session, const config::Path& file) {
    const auto journals =
        session.learn_every_name().and_then([&] { return list_gateway_journals(session); });
    if (!journals) return tl::unexpected(journals.error());
    const Header header = joined({order_columns(),
                                  {"source", "short_sale"},
                                  handling_columns(),
                                  {"fix_fields"},
                                  venue_columns(2)});
    return write_export(session, file, header, [&](Table& table) {
        return find_strays(session, *journals).and_then([&](Strays strays) {
            return write_approvals(session, *journals, std::move(strays), table);
        });
    });
}

Result<std::uint64_t> export_fills(Session& session, const config::Path& file) {
    if (auto known = session.learn_every_name(); !known) return tl::unexpected(known.error());
    std::map<std::pair<std::uint32_t, std::uint32_t>, ledger::DropCursor> seen;
    const Header header = joined({{"fill", "exchange", "account", "symbol", "side", "quantity",
                                   "price", "token", "short_sale", "time", "order"},
                                  venue_columns()});
    return write_export(session, file, header, [&](Table& table) -> Result<> {
        for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
            std::vector<Fill> fills;
            Holders holders(session);
            const auto keep_new = [&](std::vector<Fill> found) {
                for (Fill& fill : found) {
                    if (!seen[{shard, fill.exchange}].note_fill(fill.event.id)) continue;
                    add_row(std::move(fill), fills);
                }
            };
            auto written = read_in_batches(
                session, journal::journal_of_shard(shard), 1,
                [&](const journal::Entry& entry) {
                    return stream::fills_in(shard, entry).map(keep_new);
                },
                [&] { return fills.size() >= Approvals::batch_rows; },
                [&] { return write_fills(session, holders, std::exchange(fills, {}), table); });
            if (!written) return written;
        }
        return {};
    });
}

Result<std::uint64_t> export_positions(Session& session, const config::Path& file) {
    if (auto fresh = session.refresh(ledger_patience); !fresh) return tl::unexpected(fresh.error());
    // A shard that lacked half of a move would show the same shares twice.
    for (std::uint32_t shard = 1; shard < session.shards(); ++shard) {
        if (auto copied = session.catch_up(shard); !copied) return tl::unexpected(copied.error());
    }
    const Reference& reference = *session.reference();
    return write_export(
        session, file, {"account", "symbol", "quantity"}, [&](Table& table) -> Result<> {
            if (auto known = session.learn_placement(ledger_patience); !known) return known;
            const Placement placement = session.placement();
            for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
                const auto ids = placement.accounts_on(shard, reference.accounts().size());
                for (auto next = ids.begin(); next != ids.end();) {
                    const auto first = std::exchange(
                        next,
                        next + std::min<std::ptrdiff_t>(ids.end() - next, accounts_per_query));
                    std::vector<AccountId> batch(first, next);
                    const auto details = session.details(shard, std::move(batch), ledger_patience);
                    if (!details) return tl::unexpected(details.error());
                    for (const AccountDetail& detail : *details) {
                        for (const Position& position : detail.positions) {
                            table.out.text(account_name(reference, detail.row.account));
                            table.out.text(symbol_of(reference, position.instrument));
                            table.out.integer(position.quantity);
                            table.end_row();
                        }
                    }
                }
            }
            return {};
        });
}

}  // namespace headroom::operate
