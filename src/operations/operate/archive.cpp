#include "operate/archive.h"

#include <charconv>

#include "client/names.h"
#include "config/files.h"
#include "operate/journals.h"
#include "operate/table.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

using records::Kind;
using records::Record;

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
    out.text(short_sale_name(record.short_sale));
    table.end_row();
}

journal::Index last_archived(const config::Path& folder, const std::string& prefix) {
    journal::Index last = 0;
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(folder, ignored)) {
        const std::string name = entry.path().filename();
        journal::Index index = 0;
        if (name.starts_with(prefix))
            std::from_chars(name.data() + prefix.size(), name.data() + name.size(), index);
        last = std::max(last, index);
    }
    return last;
}

Result<std::uint64_t> archive_journal(Session& session, const journal::JournalInfo& info,
                                      const config::Path& folder, Originals originals) {
    const std::string prefix = id_text(raw(info.journal)) + "-";
    const config::Path unnamed = folder / (prefix + "new.csv.zst");
    journal::Index last = std::max(last_archived(folder, prefix), info.dropped);
    const Header header{"event",   "reason",  "token",           "order",     "time",
                        "gateway", "account", "symbol",          "side",      "quantity",
                        "price",   "charge",  "replaces_serial", "short_sale"};
    auto rows = write_table(unnamed, header, [&](Table& table) {
        return read_from(session, info.journal, last + 1, [&](const journal::Entry& entry) {
            last = entry.index;
            return records::read_entry(entry.bytes).map([&](const std::vector<Record>& all) {
                for (const Record& record : all)
                    write_archived(table, *session.reference(), record);
            });
        });
    });
    if (!rows) return rows;
    if (auto synced = config::sync_path(unnamed); !synced) return tl::unexpected(synced.error());
    std::error_code error;
    if (*rows == 0) {
        remove(unnamed, error);
    } else {
        rename(unnamed, folder / fmt::format("{}{:012}.csv.zst", prefix, last), error);
    }
    if (error) return failure("{}: {}", unnamed.string(), error.message());
    if (originals == Originals::keep || last == info.dropped) return rows;
    return config::sync_path(folder)
        .and_then(
            [&] { return drop_entries(session, journal::incarnation_of(info.journal), last); })
        .map([&] { return *rows; });
}

}  // namespace

Result<std::uint64_t> archive(Session& session, const config::Path& folder, Originals originals) {
    const auto journals =
        config::create_folder(folder).and_then([&] { return list_gateway_journals(session); });
    if (!journals) return tl::unexpected(journals.error());
    std::uint64_t records = 0;
    for (const journal::JournalInfo& info : *journals) {
        const auto reply = session.look({.brief = 1}, ledger_patience);
        if (!reply) return tl::unexpected(reply.error());
        if (originals == Originals::remove && reply->message.day_closed == 0)
            return failure("records can be deleted only while the day is closed");
        auto rows = archive_journal(session, info, folder, originals);
        if (!rows) return rows;
        records += *rows;
    }
    return records;
}

}  // namespace headroom::operate
