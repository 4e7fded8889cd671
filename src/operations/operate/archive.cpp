#include "operate/archive.h"

#include <unistd.h>

#include <thread>

#include "archive/archiver.h"
#include "client/names.h"
#include "config/node_keys.h"
#include "journal/lineage.h"
#include "lookup/aftermath.h"
#include "operate/approvals.h"
#include "operate/archive_folder.h"
#include "operate/cancellers.h"
#include "operate/filed_approvals.h"
#include "operate/journals.h"
#include "operate/late_reports.h"
#include "operate/strays.h"
#include "operate/table.h"
#include "operate/venue_names.h"
#include "operate/words.h"
#include "protocol/labels.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

using records::Kind;
using records::Record;

constexpr Duration archiver_patience = 60s;  // Without any progress.
constexpr Duration ask_archivers_every = 50ms;
// A file with no rows saves later runs from reading so many of a shard's entries again.
constexpr journal::Index entries_worth_a_file = 100'000;

Header archive_columns() {
    return joined({{"event", "reason"},
                   order_columns(),
                   {"short_sale"},
                   handling_columns(),
                   {"cancelled_by", "why", "fix_fields"},
                   venue_columns()});
}

std::string_view event_name(const Record& record) {
    if (record.kind == Kind::report) return report_name(record.report);
    return record.kind == Kind::voided ? "voided" : "cancel_request";
}

// A request to cancel all orders names its own account, and perhaps a symbol.
void write_subject(csv::Writer& out, const Reference& reference, const Record& record,
                   const Record* approval) {
    const bool is_mass = record.kind == Kind::cancel_request && record.token.serial == 0;
    out.text(is_mass ? "" : client::text_of(approval != nullptr ? approval->token : record.token));
    out.text(approval != nullptr ? client::text_of(lookup::order_id_of(*approval)) : "");
    out.text(record.wall_us == 0 ? "" : time_text(record.wall_us * 1000));
    out.integer(gateway_of(record.token.incarnation));
    const Record* named = is_mass ? &record : approval;
    const bool has_symbol = named != nullptr && named->instrument != any_instrument;
    out.text(named != nullptr ? recorded_name(reference, named->account) : "");
    out.text(has_symbol ? symbol_of(reference, named->instrument) : "");
    out.text(approval != nullptr ? side_name(approval->side) : "");
}

// From the order's approval, or from its row if the cluster has deleted that.
void write_particulars(csv::Writer& out, const Record* approval, const FiledApprovals::Row* row,
                       ShortSale otherwise) {
    if (row != nullptr) return void(row->write(out, joined({{"short_sale"}, handling_columns()})));
    out.text(short_sale_name(approval != nullptr ? approval->short_sale : otherwise));
    write_handling(out, approval);
}

void write_event(csv::Writer& out, const Reference& reference, const Record& record,
                 const Record* approval, const FiledApprovals& filed,
                 const Cancellers& cancellers) {
    const FiledApprovals::Row* row = filed.find(record.token);
    const bool cancels = record.kind == Kind::report && record.report == ReportKind::cancelled &&
                         record.cause != CancelCause::unrecorded;
    out.text(event_name(record)).text(cancels ? name_of(record.cause) : "");
    if (row != nullptr) {
        row->write(out, {"token", "order"}).text(time_text(record.wall_us * 1000));
        row->write(out, {"gateway", "account", "symbol", "side"});
    } else {
        write_subject(out, reference, record, approval);
    }
    out.integer(record.quantity).price(record.price).blank().blank();
    write_particulars(out, approval, row, ShortSale::none);
    const Labels labels = unpack_labels(record.labels);
    Cancellers::Canceller canceller{Cancellers::sender_in(labels), labels.text};
    const auto owner =
        row != nullptr ? reference.find_account(row->fields.at("account")) : std::nullopt;
    if (cancels)
        canceller = cancellers.of(record, approval != nullptr
                                              ? *approval
                                              : Record{.account = owner.value_or(any_account)});
    out.text(canceller.who).text(canceller.why);
    const Record* request = record.kind == Kind::cancel_request ? &record : approval;
    out.text(request == nullptr && row != nullptr ? row->fields.at("fix_fields")
                                                  : fix_fields_of(request));
}

Result<> write_records(Session& session, const ArchiveFolder& folder, Incarnation writer,
                       std::vector<Record> all, Table& table) {
    if (auto named = learn_new_names(session); !named) return named;
    std::vector<Record> strays;
    std::ranges::copy_if(all, std::back_inserter(strays), [&](const Record& record) {
        return record.kind == Kind::approval && record.token.incarnation != writer;
    });
    auto once = drop_repeats(session, folder, archive_columns(), writer, all).and_then([&] {
        return writer == Incarnation{} ? Result<>{} : end_unsent_strays(session, writer, all);
    });
    if (!once) return once;
    Approvals approvals;
    Cancellers cancellers(session);
    for (const Record& record : all) {
        if (!record.is_answer() && record.token.serial != 0) approvals.want(record.token);
        cancellers.offer(record, writer);
    }
    for (const Record& record : all) approvals.offer(record);
    for (const Record& record : strays) approvals.offer(record);
    if (auto found = approvals.search(session); !found) return found;
    FiledApprovals filed;
    for (const Record& record : all) {
        if (!record.is_answer() && record.token.serial != 0 &&
            approvals.find(record.token) == nullptr)
            filed.want(record.token);
    }
    if (auto found = filed.search(folder, archive_columns()); !found) return found;
    csv::Writer& out = table.out;
    for (const Record& record : all) {
        if (record.is_answer()) {
            out.text(verdict_name(verdict_of(record.reason), session.file().settings.shadow));
            out.text(record.kind == Kind::denial ? name_of(record.reason) : "");
            write_order(out, *session.reference(), record);
            out.text(short_sale_name(record.short_sale));
            write_handling(out, &record);
            out.blank().text(record.kind == Kind::denial ? unpack_labels(record.labels).text : "");
            out.text(fix_fields_of(&record));
        } else {
            write_event(out, *session.reference(), record, approvals.find(record.token), filed,
                        cancellers);
        }
        write_venue_ids(out, {});
        table.end_row();
    }
    return {};
}

// A trade from outside has no other row.
void write_named(csv::Writer& out, const Reference& reference, const NamedEvent& named,
                 std::int64_t wall_ns, const Record* approval, const FiledApprovals::Row* row) {
    const DropEvent& event = named.event;
    const bool has_token = event.token.incarnation != Incarnation{};
    const char* trade = event.role() == FillRole::transfer ? "venue_attribution" : "venue_trade";
    out.text(event.kind == DropKind::fill ? trade : "venue_order").blank();
    out.text(has_token ? client::text_of(event.token) : "");
    row != nullptr
        ? row->write(out, {"order"})
        : out.text(approval != nullptr ? client::text_of(lookup::order_id_of(*approval)) : "");
    out.text(time_text(wall_ns));
    has_token ? out.integer(gateway_of(event.token.incarnation)) : out.blank();
    out.text(recorded_name(reference, event.account)).text(symbol_of(reference, event.instrument));
    out.text(side_name(event.side)).integer(event.quantity).price(event.price).blank().blank();
    write_particulars(out, approval, row, event.short_sale);
    out.blank().blank().text(row != nullptr ? row->fields.at("fix_fields")
                                            : fix_fields_of(approval));
    write_venue_ids(out, named.ids);
}

Result<> write_names(Session& session, const ArchiveFolder& folder,
                     const std::vector<records::VenueNamed>& all, Table& table) {
    Approvals approvals;
    for (const records::VenueNamed& record : all) {
        for (const NamedEvent& named : record.names) approvals.want(named.event.token);
    }
    if (auto found = approvals.search(session); !found) return found;
    FiledApprovals filed;
    for (const records::VenueNamed& record : all) {
        for (const NamedEvent& named : record.names) {
            if (approvals.find(named.event.token) == nullptr) filed.want(named.event.token);
        }
    }
    if (auto found = filed.search(folder, archive_columns()); !found) return found;
    for (const records::VenueNamed& record : all) {
        for (const NamedEvent& named : record.names) {
            if (named.event.role() == FillRole::transfer && named.event.token == Token{}) continue;
            write_named(table.out, *session.reference(), named, record.wall_ns,
                        approvals.find(named.event.token), filed.find(named.event.token));
            table.end_row();
        }
    }
    return {};
}

// Copies the first unbroken run of entries that can be read of `wanted`, which it shortens, to
// nothing if there are no more. Gives the number of rows.
Result<std::uint64_t> copy_stretch(Session& session, journal::JournalId journal,
                                   const ArchiveFolder& folder, Stretch& wanted, Stretch& copied) {
    const journal::Index first = wanted.first;
    std::optional<journal::Index> resumes;
    std::vector<Record> batch;
    const auto collect = [&](const journal::Entry& entry) -> Result<> {
        if (entry.index > wanted.last || (copied.last != 0 && entry.index != copied.last + 1)) {
            resumes = entry.index;
            return {};
        }
        copied = {copied.last == 0 ? entry.index : copied.first, entry.index};
        return records::read_header(entry.bytes).and_then([&](const records::EntryHeader& head) {
            return records::visit_entry(entry.bytes, [&](const Record& record) {
                batch.push_back(record);
                if (!record.is_answer()) batch.back().wall_us = head.wall_us;
            });
        });
    };
    const auto is_full = [&] { return resumes || batch.size() >= Approvals::batch_rows; };
    auto rows = write_table(folder.draft(journal), archive_columns(), [&](Table& table) {
        Result<> done;
        for (bool has_more = true; done && has_more;) {
            done = read_from(session, journal, std::max(first, copied.last + 1), collect, is_full);
            has_more = !resumes && is_full();
            if (!done || batch.empty()) continue;
            done = write_records(session, folder, journal::incarnation_of(journal),
                                 std::exchange(batch, {}), table);
        }
        return done;
    });
    if (!rows) return rows;
    wanted.first = resumes.value_or(wanted.last + 1);
    if (*rows == 0) {
        unlink(folder.draft(journal).c_str());
        return rows;
    }
    return folder.keep_draft(journal, copied, copied.first == first).map([&] { return *rows; });
}

// Gives the number of new rows, and sets `last` to the last entry that the folder has.
Result<std::uint64_t> copy_journal(Session& session, journal::JournalId journal,
                                   const ArchiveFolder& folder, journal::Index& last) {
    std::uint64_t total = 0;
    for (Stretch wanted : folder.lacking(journal)) {
        last = wanted.first - 1;
        while (wanted.first <= wanted.last) {
            Stretch copied;
            auto rows = copy_stretch(session, journal, folder, wanted, copied);
            if (!rows) return rows;
            total += *rows;
            last = std::max(last, copied.last);
        }
    }
    return total;
}

// `resumed` is where the entries resumed, if some are lacking since the last file.
Result<std::uint64_t> copy_late_stretch(Session& session, std::uint32_t shard,
                                        const ArchiveFolder& folder, Stretch wanted,
                                        std::optional<journal::Index> resumed = {}) {
    const journal::JournalId journal = journal::journal_of_shard(shard);
    std::uint64_t total = 0;
    while (wanted.first <= wanted.last) {
        const auto late = find_late_reports(session, folder, shard, wanted);
        if (!late) return tl::unexpected(late.error());
        Stretch read = late->entries;
        if (read.last == 0) break;
        if (const auto left_out = late->undecidable) {
            // The folder goes on lacking that entry, so a later run looks at it again.
            auto rows =
                copy_late_stretch(session, shard, folder, {wanted.first, *left_out - 1}, resumed);
            if (!rows) return rows;
            total += *rows;
            session.note_losses(1);
            resumed = wanted.first = *left_out + 1;
            continue;
        }
        if (late->follows_loss) resumed = read.first;
        wanted.first = late->is_cut_short ? read.last + 1 : wanted.last + 1;
        read.last = late->last_timed.index;
        folder.note_witness(journal, late->last_timed);
        if (late->reports.empty() && late->names.empty() &&
            read.last < read.first + entries_worth_a_file)
            continue;
        auto rows = write_table(folder.draft(journal), archive_columns(), [&](Table& table) {
            return write_records(session, folder, Incarnation{}, late->reports, table)
                .and_then([&] { return write_names(session, folder, late->names, table); });
        });
        if (!rows) return rows;
        read.first = resumed.value_or(read.first);
        const bool follows = !std::exchange(resumed, std::nullopt);
        if (auto done = folder.keep_draft(journal, read, follows, late->last_timed.digest); !done)
            return tl::unexpected(done.error());
        total += *rows;
    }
    return total;
}

// Gives the number of new rows.
Result<std::uint64_t> copy_late_reports(Session& session, std::uint32_t shard,
                                        const ArchiveFolder& folder) {
    std::uint64_t total = 0;
    for (const Stretch wanted : folder.lacking(journal::journal_of_shard(shard))) {
        auto rows = copy_late_stretch(session, shard, folder, wanted);
        if (!rows) return rows;
        total += *rows;
    }
    return total;
}

// Else it would seem to have the entries that are now written under the same numbers.
Result<> check_history(Session& session, const ArchiveFolder& folder) {
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        const journal::JournalId journal = journal::journal_of_shard(shard);
        const auto last = folder.witness(journal);
        if (!last) continue;
        const auto is_ours = has_entry(session, journal, last->index, last->digest);
        if (!is_ours) return tl::unexpected(is_ours.error());
        if (*is_ours) continue;
        return failure(
            "the folder has records of another cluster, from after the backup that this one was "
            "restored from, or that `accept-loss` gave up; archive into a new one");
    }
    return {};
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
    if (session.file().settings.archivers == 0)
        return failure(
            "the cluster has no archiver; use `archive FOLDER --delete` on a closed day");
    return trim_behind_archivers(session).map_error([&](const std::string& cause) {
        return config::with_lack_of_rights(session.file(), cause);
    });
}

Result<std::uint64_t> archive_to(Session& session, const config::Path& folder,
                                 Originals originals) {
    const bool has_archivers = session.file().settings.archivers != 0;
    const bool removes = originals == Originals::remove;
    const auto opened = ArchiveFolder::open(folder);
    if (!opened) return tl::unexpected(opened.error());
    if (auto ours = check_history(session, *opened); !ours) return tl::unexpected(ours.error());
    if (auto listed = opened->keep_list(archive_columns()); !listed)
        return tl::unexpected(listed.error());
    if (removes && has_archivers) {
        if (auto trimmed = trim(session); !trimmed) return tl::unexpected(trimmed.error());
    }
    const auto journals = session.refresh_every_shard(ledger_patience)
                              .and_then([&] { return session.learn_every_name(); })
                              .and_then([&] { return list_gateway_journals(session); });
    if (!journals) return tl::unexpected(journals.error());
    std::uint64_t records = 0;
    // These come first, as they are told by the gateways' records, which may then be deleted.
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        auto rows = copy_late_reports(session, shard, *opened);
        if (!rows) return rows;
        records += *rows;
    }
    if (auto listed = opened->keep_list(archive_columns()); !listed)
        return tl::unexpected(listed.error());
    for (const journal::JournalInfo& info : *journals) {
        const auto reply = session.look({.brief = 1}, ledger_patience);
        if (!reply) return tl::unexpected(reply.error());
        const bool drops = removes && !has_archivers;
        if (drops && reply->message.day_closed == 0)
            return failure("with no archiver, records can be deleted only while the day is closed");
        journal::Index last = 0;
        auto rows = copy_journal(session, info.journal, *opened, last);
        if (!rows) return rows;
        records += *rows;
        if (!drops || last <= info.dropped) continue;
        const auto dropped = drop_entries(session, journal::incarnation_of(info.journal), last);
        if (!dropped) return tl::unexpected(dropped.error());
    }
    return opened->keep_list(archive_columns()).map([&] { return records; });
}

}  // namespace headroom::operate
