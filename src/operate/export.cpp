#include "operate/export.h"

#include "client/names.h"
#include "csv/writer.h"
#include "ledger/books.h"
#include "operate/journals.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

using records::Kind;
using records::Record;
using Header = std::initializer_list<std::string_view>;

constexpr Duration patience = 10s;
// A leader answers for this many accounts in well under a millisecond.
constexpr std::size_t accounts_per_query = 128;

struct Table {
    csv::Writer out;
    std::uint64_t rows = 0;

    void end_row() {
        out.end_row();
        ++rows;
    }
};

Result<std::uint64_t> write_table(const config::Path& file, Header header,
                                  const std::function<Result<>(Table&)>& fill) {
    std::error_code error;
    if (exists(file, error) && !is_regular_file(file, error))
        return failure("{}: it is not a regular file", file.string());
    const config::Path partial = file.parent_path() / ("partial-" + file.filename().string());
    Table table{csv::Writer(partial, header)};
    Result<> written = fill(table).and_then([&] { return table.out.finish(); });
    if (written) rename(partial, file, error);
    if (written && error) written = failure("{}: {}", file.string(), error.message());
    if (!written) remove(partial, error);
    return written.map([&] { return table.rows; });
}

using DropVisitor =
    std::function<void(std::uint32_t shard, std::uint32_t exchange, const DropEvent&)>;

Result<> read_drop_copies(Session& session, const DropVisitor& visit) {
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        auto read = read_entries(session, journal::journal_of_shard(shard), [&](Bytes entry) {
            return for_each<records::Dropped>(entry, [&](const records::Dropped& dropped) {
                for (const DropEvent& event : dropped.events) visit(shard, dropped.exchange, event);
            });
        });
        if (!read) return read;
    }
    return {};
}

void write_order(csv::Writer& out, const Reference& reference, const Record& record) {
    out.text(client::text_of(record.token)).text(client::text_of(order_id_of(record)));
    out.text(record.wall_us == 0 ? "" : time_text(record.wall_us * 1000));
    out.integer(gateway_of(record.token.incarnation));
    out.text(account_name(reference, record.account)).text(symbol_of(reference, record.instrument));
    out.text(side_name(record.side)).integer(record.quantity).micros(record.price.micros);
    out.micros(record.charge.micros);
    record.replaces == 0 ? out.blank() : out.integer(static_cast<std::int64_t>(record.replaces));
}

// What is not in its own journal is at most a ring's worth for each crash, so it fits in memory.
// The rest does not, which is why the journals are read twice.
struct Strays {
    using Key = std::pair<Incarnation, std::uint64_t>;
    static Key key_of(const Token& token) { return {token.incarnation, token.serial}; }

    std::map<Key, std::pair<Record, std::string_view>> approvals;  // With where each was found.
    std::set<Key> voided;
};

Result<Strays> find_strays(Session& session, const std::vector<journal::JournalInfo>& journals) {
    Strays strays;
    auto read = read_drop_copies(session, [&](auto, auto, const DropEvent& event) {
        if (event.kind == DropKind::unsaved)
            strays.approvals[Strays::key_of(event.token)] = {approval_of(event), "exchange"};
    });
    for (auto each = journals.begin(); read && each != journals.end(); ++each) {
        const Incarnation writer = journal::incarnation_of(each->journal);
        read = read_gateway_records(session, writer, [&](const Record& record) {
            if (record.kind == Kind::voided) strays.voided.insert(Strays::key_of(record.token));
            if (record.kind == Kind::approval && record.token.incarnation != writer)
                strays.approvals[Strays::key_of(record.token)] = {record, "ring"};
        });
    }
    return read.map([&] { return std::move(strays); });
}

Result<> write_approvals(Session& session, const std::vector<journal::JournalInfo>& journals,
                         Strays strays, Table& table) {
    const auto write = [&](const Record& record, std::string_view source) {
        if (strays.voided.contains(Strays::key_of(record.token))) return;
        write_order(table.out, *session.reference(), record);
        table.out.text(source);
        table.end_row();
    };
    for (const journal::JournalInfo& each : journals) {
        const Incarnation writer = journal::incarnation_of(each.journal);
        auto read = read_gateway_records(session, writer, [&](const Record& record) {
            if (record.kind != Kind::approval || record.token.incarnation != writer) return;
            strays.approvals.erase(Strays::key_of(record.token));
            write(record, "journal");
        });
        if (!read) return read;
    }
    for (const auto& [key, stray] : strays.approvals) write(stray.first, stray.second);
    return {};
}

void write_archived(Table& table, const Reference& reference, const Record& record) {
    csv::Writer& out = table.out;
    if (record.kind == Kind::approval || record.kind == Kind::denial) {
        out.text(name_of(verdict_of(record.reason)));
        out.text(record.kind == Kind::denial ? name_of(record.reason) : "");
        write_order(out, reference, record);
    } else {
        out.text(record.kind == Kind::voided ? "voided" : report_name(record.report)).blank();
        out.text(client::text_of(record.token)).blank().blank();
        out.integer(gateway_of(record.token.incarnation)).blank().blank().blank();
        out.integer(record.quantity).micros(record.price.micros).blank().blank();
    }
    table.end_row();
}

}  // namespace

Result<std::uint64_t> export_approvals(Session& session, const config::Path& file) {
    const auto journals =
        session.refresh(patience).and_then([&] { return list_gateway_journals(session); });
    if (!journals) return tl::unexpected(journals.error());
    const Header header{"token", "order",    "time",  "gateway", "account",         "symbol",
                        "side",  "quantity", "price", "charge",  "replaces_serial", "source"};
    return write_table(file, header, [&](Table& table) {
        return find_strays(session, *journals).and_then([&](Strays strays) {
            return write_approvals(session, *journals, std::move(strays), table);
        });
    });
}

Result<std::uint64_t> export_fills(Session& session, const config::Path& file) {
    if (auto fresh = session.refresh(patience); !fresh) return tl::unexpected(fresh.error());
    const Reference& reference = *session.reference();
    std::map<std::pair<std::uint32_t, std::uint32_t>, ledger::DropCursor> seen;
    const Header header{"fill", "exchange", "account", "symbol",
                        "side", "quantity", "price",   "token"};
    return write_table(file, header, [&](Table& table) {
        return read_drop_copies(session, [&](auto shard, auto exchange, const DropEvent& event) {
            if (event.kind != DropKind::fill || !seen[{shard, exchange}].note_fill(event.id))
                return;
            table.out.text(fmt::format("{}-{}-{}", exchange, shard, event.id)).integer(exchange);
            table.out.text(account_name(reference, event.account));
            table.out.text(symbol_of(reference, event.instrument)).text(side_name(event.side));
            table.out.integer(event.quantity).micros(event.price.micros);
            table.out.text(event.token.incarnation == Incarnation{} ? ""
                                                                    : client::text_of(event.token));
            table.end_row();
        });
    });
}

Result<std::uint64_t> export_positions(Session& session, const config::Path& file) {
    if (auto fresh = session.refresh(patience); !fresh) return tl::unexpected(fresh.error());
    const Reference& reference = *session.reference();
    return write_table(file, {"account", "symbol", "quantity"}, [&](Table& table) -> Result<> {
        for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
            for (std::uint32_t id = shard; id < reference.accounts().size();) {
                std::vector<AccountId> batch;
                for (; id < reference.accounts().size() && batch.size() < accounts_per_query;
                     id += session.shards()) {
                    batch.push_back(AccountId{id});
                }
                const auto details = session.details(shard, std::move(batch), patience);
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

Result<std::uint64_t> archive_journals(Session& session, const config::Path& folder) {
    const auto journals =
        session.refresh(patience).and_then([&] { return list_gateway_journals(session); });
    if (!journals) return tl::unexpected(journals.error());
    std::error_code error;
    create_directories(folder, error);
    if (error) return failure("{}: can't create it: {}", folder.string(), error.message());
    const Header header{"event",   "reason",  "token",          "order", "time",
                        "gateway", "account", "symbol",         "side",  "quantity",
                        "price",   "charge",  "replaces_serial"};
    std::uint64_t files = 0;
    for (const journal::JournalInfo& each : *journals) {
        const config::Path file = folder / (id_text(raw(each.journal)) + ".csv.zst");
        if (!each.sealed || exists(file, error)) continue;
        auto written = write_table(file, header, [&](Table& table) {
            return read_gateway_records(
                session, journal::incarnation_of(each.journal),
                [&](const Record& record) { write_archived(table, *session.reference(), record); });
        });
        if (!written) return written;
        ++files;
    }
    return files;
}

}  // namespace headroom::operate
