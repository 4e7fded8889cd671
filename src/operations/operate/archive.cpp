#include "operate/archive.h"

#include <charconv>
#include <thread>

#include "archive/archiver.h"
#include "client/names.h"
#include "config/files.h"
#include "journal/lineage.h"
#include "lookup/aftermath.h"
#include "operate/approvals.h"
#include "operate/journals.h"
#include "operate/table.h"
#include "operate/words.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

using records::Kind;
using records::Record;

constexpr Duration archiver_patience = 60s;  // Without any progress.
constexpr Duration ask_archivers_every = 50ms;

bool is_answer(const Record& record) {
    return record.kind == Kind::approval || record.kind == Kind::denial;
}

void write_report(csv::Writer& out, const Reference& reference, const Record& record,
                  const Record* approval) {
    out.text(record.kind == Kind::voided ? "voided" : report_name(record.report)).blank();
    out.text(client::text_of(approval != nullptr ? approval->token : record.token));
    out.text(approval != nullptr ? client::text_of(lookup::order_id_of(*approval)) : "");
    out.text(record.wall_us == 0 ? "" : time_text(record.wall_us * 1000));
    out.integer(gateway_of(record.token.incarnation));
    if (approval != nullptr) {
        out.text(account_name(reference, approval->account));
        out.text(symbol_of(reference, approval->instrument)).text(side_name(approval->side));
    } else {
        out.blank().blank().blank();
    }
    out.integer(record.quantity).micros(record.price.micros).blank().blank();
    out.text(short_sale_name(approval != nullptr ? approval->short_sale : ShortSale::none));
    write_handling(out, approval);
}

Result<> write_records(Session& session, const std::vector<Record>& all, Table& table) {
    Approvals approvals;
    for (const Record& record : all) {
        if (!is_answer(record)) approvals.want(record.token);
    }
    for (const Record& record : all) approvals.offer(record);
    if (auto found = approvals.search(session); !found) return found;
    csv::Writer& out = table.out;
    for (const Record& record : all) {
        if (is_answer(record)) {
            out.text(name_of(verdict_of(record.reason)));
            out.text(record.kind == Kind::denial ? name_of(record.reason) : "");
            write_order(out, *session.reference(), record);
            out.text(short_sale_name(record.short_sale));
            write_handling(out, &record);
        } else {
            write_report(out, *session.reference(), record, approvals.find(record.token));
        }
        table.end_row();
    }
    return {};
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

// Gives the number of new rows, and sets `last` to the last entry that the folder has.
Result<std::uint64_t> copy_journal(Session& session, journal::JournalId journal,
                                   const config::Path& folder, journal::Index& last) {
    const std::string prefix = id_text(raw(journal)) + "-";
    const config::Path unnamed = folder / (prefix + "new.csv.zst");
    last = last_archived(folder, prefix);
    const Header header{"event",
                        "reason",
                        "token",
                        "order",
                        "time",
                        "gateway",
                        "account",
                        "symbol",
                        "side",
                        "quantity",
                        "price",
                        "charge",
                        "replaces_serial",
                        "short_sale",
                        "time_in_force",
                        "stop_price",
                        "display_quantity",
                        "post_only",
                        "cancel_on_disconnect"};
    std::vector<Record> batch;
    const auto collect = [&](const journal::Entry& entry) {
        last = entry.index;
        return records::read_header(entry.bytes).and_then([&](const records::EntryHeader& head) {
            return records::visit_entry(entry.bytes, [&](const Record& record) {
                batch.push_back(record);
                if (!is_answer(record)) batch.back().wall_us = head.wall_us;
            });
        });
    };
    auto rows = write_table(unnamed, header, [&](Table& table) {
        return read_in_batches(
            session, journal, last + 1, collect,
            [&] { return batch.size() >= Approvals::batch_rows; },
            [&] { return write_records(session, std::exchange(batch, {}), table); });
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
    return config::sync_path(folder).map([&] { return *rows; });
}

// How many entries the archiver has yet to sync. It no longer lists a journal that is all gone.
journal::Index entries_lacking(const archive::ArchiveView& view,
                               const std::vector<journal::JournalInfo>& journals) {
    const std::map<journal::JournalId, journal::Index> safe(view.safe.begin(), view.safe.end());
    journal::Index lacking = 0;
    for (const journal::JournalInfo& info : journals) {
        const auto found = safe.find(info.journal);
        const journal::Index last = std::max(info.dropped, found == safe.end() ? 0 : found->second);
        lacking += info.saved - std::min(info.saved, last);
    }
    return lacking;
}

// Hurries the archivers until each has synced all that the journals had, and then drops that.
Result<> trim_behind_archivers(Session& session) {
    const auto journals = list_gateway_journals(session);
    if (!journals) return tl::unexpected(journals.error());
    for (const NodeId node : session.file().nodes(Role::archiver)) {
        Instant deadline = runtime::now() + archiver_patience;
        for (journal::Index least = journal::index_max; least > 0;) {
            const auto reply = session.client().ask<archive::ArchiveView>(
                {node}, archive::ArchiveQuery{.hurry = 1}, ledger_patience);
            if (!reply || runtime::now() > deadline) {
                return failure("{} {}, so the keepers can't delete anything; see its log",
                               node_name(node), reply ? "is stuck" : "does not answer");
            }
            if (const auto lacking = entries_lacking(reply->message, *journals); lacking < least) {
                least = lacking;
                deadline = runtime::now() + archiver_patience;
            }
            std::this_thread::sleep_for(ask_archivers_every);
        }
    }
    for (const journal::JournalInfo& info : *journals) {
        if (info.dropped >= info.saved) continue;
        auto dropped = drop_entries(session, journal::incarnation_of(info.journal), info.saved);
        if (!dropped) return dropped;
    }
    return {};
}

}  // namespace

Result<> trim(Session& session) {
    if (session.file().settings.archivers != 0) return trim_behind_archivers(session);
    return failure("the cluster has no archiver; use `archive FOLDER --delete` on a closed day");
}

Result<std::uint64_t> archive_to(Session& session, const config::Path& folder,
                                 Originals originals) {
    const bool has_archivers = session.file().settings.archivers != 0;
    const bool removes = originals == Originals::remove;
    if (removes && has_archivers) {
        if (auto trimmed = trim(session); !trimmed) return tl::unexpected(trimmed.error());
    }
    const auto journals = config::create_folder(folder)
                              .and_then([&] { return session.learn_every_name(); })
                              .and_then([&] { return list_gateway_journals(session); });
    if (!journals) return tl::unexpected(journals.error());
    std::uint64_t records = 0;
    for (const journal::JournalInfo& info : *journals) {
        const auto reply = session.look({.brief = 1}, ledger_patience);
        if (!reply) return tl::unexpected(reply.error());
        const bool drops = removes && !has_archivers;
        if (drops && reply->message.day_closed == 0)
            return failure("with no archiver, records can be deleted only while the day is closed");
        journal::Index last = 0;
        auto rows = copy_journal(session, info.journal, folder, last);
        if (!rows) return rows;
        records += *rows;
        if (!drops || last <= info.dropped) continue;
        const auto dropped = drop_entries(session, journal::incarnation_of(info.journal), last);
        if (!dropped) return tl::unexpected(dropped.error());
    }
    return records;
}

}  // namespace headroom::operate
