#include "operate/late_reports.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "archive/topics.h"
#include "operate/approvals.h"
#include "operate/filed_records.h"
#include "operate/holders.h"
#include "operate/journals.h"
#include "operate/retirements.h"
#include "operate/trails.h"
#include "operate/unheard_ends.h"

namespace headroom::operate {
namespace {

using journal::Index;
using records::Dropped;
using records::Record;

// A fill is booked within this time of its gateway's record of it, by their two clocks.
constexpr std::int64_t booked_within_us = 5'000'000;

using Closings = std::map<std::uint32_t, Index>;  // The entry that has it, by exchange.

// The trades in a gateway's own journal.
struct Recorded {
    using Terms = std::tuple<std::uint64_t, Quantity, std::int64_t, ReportKind>;

    static Terms terms_of(const Record& trade) {
        return {trade.token.serial, trade.quantity, trade.price.micros, trade.report};
    }

    // Each counts once. One of an order from before a gap may have been in the gap, unless it was
    // booked well after that.
    bool take(const Record& trade) {
        const auto found = counts.find(terms_of(trade));
        if (found == counts.end() || found->second == 0)
            return trade.token.serial < whole_from_serial && trade.wall_us < whole_from_us;
        --found->second;
        return true;
    }

    boost::unordered_flat_map<Terms, std::uint32_t> counts;
    std::uint64_t whole_from_serial = 0;
    std::int64_t whole_from_us = 0;
    bool has_last_seconds = false;
};

// What has been deleted from the journal's start is read from the folder, if that has it.
Result<Recorded> read_recorded(Session& session, const ArchiveFolder& folder, Incarnation life,
                               UnheardEnds& ends) {
    const journal::JournalId journal = journal::journal_of(life);
    Recorded recorded;
    const auto count = [&](const Record& record) {
        ends.on_record(record);
        if (record.is_trade()) ++recorded.counts[Recorded::terms_of(record)];
    };
    const auto count_filed = [&](const Record& record) {
        if (record.kind == records::Kind::approval)
            recorded.whole_from_serial = std::min(recorded.whole_from_serial, record.token.serial);
        count(record);
    };
    const Index filed = folder.files_of(journal).empty() ? 0 : folder.lacking(journal)[0].first - 1;
    Index last = 0;
    Index counted = 0;
    bool is_filled = false;
    const auto visit = [&](const journal::Entry& entry) -> Result<> {
        const auto head = records::read_header(entry.bytes);
        if (!head) return tl::unexpected(head.error());
        if (const Index before = std::exchange(last, entry.index); before + 1 != entry.index) {
            recorded.whole_from_serial = head->last_serial + 1;
            recorded.whole_from_us = head->wall_us + booked_within_us;
            ends.on_gap();
            is_filled = before == 0 && filed + 1 >= entry.index;
            if (is_filled) {
                counted = filed;
                auto read = read_filed_records(folder, life, *session.reference(),
                                               session.file().settings.shadow, count_filed);
                if (!read) return read;
            }
        }
        recorded.has_last_seconds = is_filled || head->wall_us >= recorded.whole_from_us;
        return entry.index <= counted ? Result<>{} : records::visit_entry(entry.bytes, count);
    };
    return read_what_is_left(session, journal, visit).map([&] { return std::move(recorded); });
}

std::optional<ReportKind> report_kind_of(DropKind kind) {
    if (kind == DropKind::fill) return ReportKind::fill;
    if (kind == DropKind::released) return ReportKind::cancelled;
    if (kind == DropKind::busted || kind == DropKind::superseded) return ReportKind::busted;
    return kind == DropKind::corrected ? std::optional(ReportKind::corrected) : std::nullopt;
}

Record report_of(const DropEvent& event, ReportKind kind, std::int64_t wall_ns) {
    const bool is_trade = kind != ReportKind::cancelled;
    return {.kind = records::Kind::report,
            .report = kind,
            .token = event.token,
            .quantity = event.quantity,
            .price = event.price,
            .wall_us = wall_ns / 1000,
            .cause = is_trade ? CancelCause::exchange : event.cause,
            .asker = is_trade ? std::uint16_t{0} : event.asker};
}

template <class Visit>
Result<> for_each_event(const journal::Entry& entry, const Visit& visit) {
    return for_each<Dropped>(entry.bytes, [&](const Dropped& dropped) {
        for (const DropEvent& event : dropped.events) {
            if (event.token.incarnation != Incarnation{} && event.kind != DropKind::executed)
                visit(entry.index, dropped, event);
        }
    });
}

bool has_a_time(const journal::Entry& entry) {
    bool found = false;
    const auto read = records::for_each_record(entry.bytes, [&]<class Any>(const Any&) {
        found = found || std::is_same_v<Any, Dropped> || std::is_same_v<Any, Command>;
    });
    return read && found;
}

class Search {
public:
    Search(Session& session, const ArchiveFolder& folder, std::uint32_t shard,
           std::span<const journal::JournalInfo> journals)
        : session_(session),
          folder_(folder),
          shard_(shard),
          journal_(journal::journal_of_shard(shard)),
          journals_(journals) {}

    Result<LateReports> run(Stretch wanted) && {
        Result<> done = find_lives(wanted)
                            .and_then([&] { return settle_estates(); })
                            .and_then([&] { return find_closings(); })
                            .map([&] { add_deleted_closings(); });
        for (auto each = closings_.begin(); done && each != closings_.end(); ++each)
            done = add_reports(each->first, each->second);
        return done.and_then([&] { return add_approvals(); }).map([&] { return std::move(late_); });
    }

private:
    Result<> find_lives(Stretch wanted) {
        Stretch& read = late_.entries;
        bool& has_ended = late_.is_cut_short;
        std::size_t names = 0;
        const auto keep_names = [&](const records::VenueNamed& record) {
            names += record.names.size();
            late_.names.push_back(record);
        };
        const auto visit = [&](const journal::Entry& entry) -> Result<> {
            has_ended = entry.index > wanted.last || (read.last != 0 && entry.follows_loss) ||
                        names >= Approvals::batch_rows;
            if (has_ended) return {};
            if (read.last == 0) late_.follows_loss = entry.follows_loss;
            read = {read.last == 0 ? entry.index : read.first, entry.index};
            if (has_a_time(entry)) late_.last_timed = {entry.index, digest_of(entry)};
            if (auto kept = for_each<records::VenueNamed>(entry.bytes, keep_names); !kept)
                return kept;
            return for_each_event(entry, [&](Index, const Dropped&, const DropEvent& event) {
                lives_.insert(event.token.incarnation);
                if (event.kind == DropKind::unsaved)
                    unsaved_.try_emplace({event.token.incarnation, event.token.serial}, entry.index,
                                         event);
            });
        };
        return read_from(session_, journal_, wanted.first, visit, [&] { return has_ended; });
    }

    // From the journal's start to the end of the stretch.
    template <class Visit>
    Result<> read_events(journal::Sieve sieve, const Visit& visit) {
        const auto visit_entry = [&](const journal::Entry& entry) {
            return entry.index > late_.entries.last ? Result<>{} : for_each_event(entry, visit);
        };
        return read_what_is_left(session_, journal_, visit_entry, std::move(sieve));
    }

    Result<> settle_estates() {
        const auto found = find_retirements(session_, shard_, late_.entries.last);
        if (!found) return tl::unexpected(found.error());
        for (const Retirement& each : *found) {
            if (each.entry < late_.entries.first) continue;
            const auto estate = find_estate(session_, shard_, each);
            if (!estate) return tl::unexpected(estate.error());
            std::ranges::copy(estate->cancels, std::back_inserter(late_.reports));
        }
        return {};
    }

    Result<> find_closings() {
        if (lives_.empty()) return {};
        journal::Sieve sieve;
        for (const Incarnation each : lives_) sieve.push_back(archive::about_life(each));
        const auto on_event = [&](Index at, const Dropped& dropped, const DropEvent& event) {
            if (!closes_login(event.kind) || !lives_.contains(event.token.incarnation)) return;
            closings_[event.token.incarnation].try_emplace(dropped.exchange, at);
            if (at >= late_.entries.first) closing_now_.try_emplace(event.token.incarnation, at);
        };
        const auto visit = [&](const journal::Entry& entry) {
            has_loss_ = has_loss_ || entry.follows_loss;
            const auto on_sealed = [&](const auto& record) { sealed_.insert(record.incarnation); };
            return for_each<records::Sealed>(entry.bytes, on_sealed).and_then([&] {
                return entry.index > late_.entries.last ? Result<>{}
                                                        : for_each_event(entry, on_event);
            });
        };
        return read_what_is_left(session_, journal_, visit, std::move(sieve));
    }

    // A life that the keepers know to have ended, with no word of that in what is left of the
    // shard's journal, ended in what has been deleted.
    void add_deleted_closings() {
        if (!has_loss_) return;
        for (const journal::JournalInfo& info : journals_) {
            const Incarnation life = journal::incarnation_of(info.journal);
            if (!info.sealed || !lives_.contains(life) || sealed_.contains(life)) continue;
            for (std::uint32_t each = 0; each < session_.file().settings.topology.exchanges; ++each)
                closings_[life].try_emplace(each, 0);
        }
    }

    // Those that an exchange has listed, unless some life of their gateway has saved them.
    Result<> add_approvals() {
        std::map<std::uint32_t, journal::Sieve> sieves;
        for (const auto& [key, found] : unsaved_)
            sieves[gateway_of(key.first)].push_back(archive::about_token(found.second.token));
        const auto strike = [&](const journal::Entry& entry) {
            return records::visit_entry(entry.bytes, [&](const Record& record) {
                if (record.kind == records::Kind::approval)
                    unsaved_.erase({record.token.incarnation, record.token.serial});
            });
        };
        for (const journal::JournalInfo& info : journals_) {
            const auto sieve = sieves.find(gateway_of(journal::incarnation_of(info.journal)));
            if (sieve == sieves.end() || unsaved_.empty()) continue;
            if (auto read = read_what_is_left(session_, info.journal, strike, sieve->second); !read)
                return read;
        }
        Holders holders(session_);
        std::vector<Record> approvals;
        for (const auto& [key, found] : unsaved_) {
            const auto approval = holders.approval_of(found.second, shard_, found.first);
            if (!approval) return tl::unexpected(approval.error());
            approvals.push_back(*approval);
        }
        late_.reports.insert(late_.reports.begin(), approvals.begin(), approvals.end());
        return {};
    }

    // What the keepers have dropped of its journal has not been deleted, but only moved.
    [[nodiscard]] bool may_get_back(Incarnation life) const {
        const auto info =
            std::ranges::find(journals_, journal::journal_of(life), &journal::JournalInfo::journal);
        return has_loss_ && info != journals_.end() && info->dropped != 0 &&
               session_.file().settings.archivers != 0 && session_.file().archive_keep_days == 0;
    }

    Result<> add_reports(Incarnation incarnation, const Closings& closings) {
        const Index first = late_.entries.first;
        const bool closes_now = closing_now_.contains(incarnation);
        const bool may_differ = closes_now && has_moves_;
        auto custody = may_differ ? read_custody(session_, incarnation, {shard_})
                                  : lookup::Custody(incarnation);
        if (!custody) return tl::unexpected(custody.error());
        UnheardEnds ends(session_.file().settings.topology, shard_, incarnation,
                         std::move(*custody));
        std::int64_t listed_at_us = 0;
        auto recorded =
            closes_now ? read_recorded(session_, folder_, incarnation, ends) : Recorded{};
        if (!recorded) return tl::unexpected(recorded.error());
        if (closes_now && !recorded->has_last_seconds && may_get_back(incarnation)) {
            const Index at = closing_now_.at(incarnation);
            late_.undecidable = std::min(late_.undecidable.value_or(at), at);
        }
        boost::unordered_flat_set<std::pair<std::uint32_t, std::uint64_t>> fills_seen;
        std::set<std::uint32_t> closed;
        const auto visit = [&](Index at, const Dropped& dropped, const DropEvent& event) {
            const auto closing = closings.find(dropped.exchange);
            if (event.token.incarnation != incarnation || closing == closings.end()) return;
            if (closes_login(event.kind)) closed.insert(dropped.exchange);
            if (event.kind == DropKind::login_closed) listed_at_us = dropped.wall_ns / 1000;
            if (event.kind == DropKind::fill &&
                !fills_seen.emplace(dropped.exchange, event.id).second) {
                return;
            }
            if (closes_now) ends.on_event(dropped.exchange, event);
            const auto kind = report_kind_of(event.kind);
            if (!kind || std::max(at, closing->second) < first) return;
            const Record report = report_of(event, *kind, dropped.wall_ns);
            if (!report.is_trade() || closed.contains(dropped.exchange) || !recorded->take(report))
                late_.reports.push_back(report);
        };
        const journal::Sieve sieve{archive::about_serials(incarnation, 0, UINT64_MAX),
                                   archive::about_life(incarnation)};
        return read_events(sieve, visit).map([&] {
            std::ranges::copy(ends.ends(listed_at_us), std::back_inserter(late_.reports));
        });
    }

    Session& session_;
    const ArchiveFolder& folder_;
    std::uint32_t shard_;
    journal::JournalId journal_;
    std::span<const journal::JournalInfo> journals_;  // The gateways'.
    LateReports late_;
    const bool has_moves_ = !session_.learn_moves(shard_, 1s) || session_.placement().moves() != 0;
    bool has_loss_ = false;
    std::set<Incarnation> sealed_;
    std::map<std::pair<Incarnation, std::uint64_t>, std::pair<Index, DropEvent>> unsaved_;
    std::set<Incarnation> lives_;  // That the stretch says anything about.
    std::map<Incarnation, Closings> closings_;
    // The stretch has the end of its sums or of a list, first in this entry.
    std::map<Incarnation, Index> closing_now_;
};

}  // namespace

Result<LateReports> find_late_reports(Session& session, const ArchiveFolder& folder,
                                      std::uint32_t shard, Stretch wanted) {
    return list_gateway_journals(session).and_then(
        [&](const auto& journals) { return Search(session, folder, shard, journals).run(wanted); });
}

}  // namespace headroom::operate
