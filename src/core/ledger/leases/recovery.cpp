#include "ledger/leases/recovery.h"

#include "journal/placement.h"
#include "protocol/arrears.h"
#include "records/codec.h"

namespace headroom::ledger {
namespace {
constexpr Duration ask_again_after = 100ms;
constexpr Duration ask_added_again_after = 2s;

bool can_be_sealed(const Topology& topology, Incarnation login) {
    const journal::JournalId id = journal::journal_of(login);
    return journal::has_one_writer(id) && journal::Placement(topology, id).valid();
}
}  // namespace

bool Recovery::on_message(Instant now, NodeId from, Frame frame) {
    const auto arrears =
        frame.type == Arrears::type ? wire::decode<Arrears>(frame.body) : std::nullopt;
    if (arrears && arrears->shard == office_.shard) {
        if (from.role == Role::exchange) return close_uncounted(from.index, arrears->logins), true;
        for (const Incarnation login : arrears->logins) {
            const auto seat = office_.books.seat_of(login);
            // It tells itself of those that a drop copy shows to be closed.
            if (seat && from.role == Role::ledger &&
                office_.books.holders()[*seat].stage == Stage::live)
                give_up(*seat, "an exchange has closed its login");
            if (!seat && !office_.books.was_reclaimed(login) &&
                can_be_sealed(office_.settings.topology, login))
                give_up(sessions_.seat_for(now, login), "the record of its joining is lost");
        }
        return true;
    }
    return std::any_of(cases_.begin(), cases_.end(), [&](auto& each) {
        return each.second.sealer && each.second.sealer->on_message(now, from, frame);
    });
}

void Recovery::on_proven_dead(Incarnation incarnation) {
    const auto seat = office_.books.seat_of(incarnation);
    if (seat && office_.books.holders()[*seat].stage == Stage::live) {
        give_up(*seat, "it has a successor");
    }
}

// The giver of the accounts that are expected may still renew it, and must not lose its stakes.
void Recovery::give_up(Seat seat, std::string_view why) {
    if (office_.books.moves().expects_any()) return;
    const Incarnation incarnation = office_.books.holders()[seat].incarnation;
    office_.host.log(Severity::warning,
                     fmt::format("shard {} gives up incarnation {:016x} of gateway {}: {}",
                                 office_.shard, raw(incarnation), gateway_of(incarnation), why));
    sessions_.end(seat);
    office_.commit(records::GivenUp{incarnation});
}

void Recovery::on_tick(Instant now, bool can_judge) {
    std::erase_if(cases_, [&](const auto& each) { return !office_.books.seat_of(each.first); });
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Holder& holder = office_.books.holders()[seat];
        if (holder.stage == Stage::given_up || holder.stage == Stage::sealed) {
            advance(now, holder);
        } else if (holder.stage == Stage::live && can_judge &&
                   sessions_.all()[seat].has_lapsed(now)) {
            give_up(seat, "its lease has run out");
        }
    }
    report_silences(now);
    ask_added_exchanges(now);
}

// A gateway sends its mass cancels to a new exchange before any shard counts that. If it is
// reclaimed meanwhile, no recovery closes its login there.
void Recovery::ask_added_exchanges(Instant now) {
    if (now - added_asked_at_ < ask_added_again_after) return;
    added_asked_at_ = now;
    for (std::uint32_t exchange = office_.settings.topology.founding_exchanges();
         exchange < office_.books.exchanges(); ++exchange) {
        if (!office_.books.is_retired(exchange))
            office_.send({Role::exchange, exchange}, ArrearsQuery{office_.shard});
    }
}

void Recovery::close_uncounted(std::uint32_t exchange, std::span<const Incarnation> logins) {
    const Books& books = office_.books;
    if (exchange >= books.exchanges()) return;
    for (const Incarnation login : logins) {
        if (!books.seat_of(login) && books.was_reclaimed(login) &&
            books.absentee_at(exchange, login) == nullptr)
            office_.tell_exchange(exchange,
                                  CloseLogin{office_.shard, login, CloseLogin::uncounted});
    }
}

// Its budget must wait until it can be given up and sealed, but its clients' orders must not.
void Recovery::report_silences(Instant now) {
    if (now - silences_reported_at_ < ask_again_after) return;
    silences_reported_at_ = now;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Holder& holder = office_.books.holders()[seat];
        const bool has_lapsed =
            holder.stage == Stage::live && sessions_.all()[seat].has_lapsed(now);
        if (!has_lapsed && holder.stage != Stage::given_up) continue;
        for (std::uint32_t exchange = 0; exchange < office_.routes.size(); ++exchange) {
            office_.tell_exchange(exchange, LoginSilent{holder.incarnation});
        }
    }
}

void Recovery::advance(Instant now, const Holder& holder) {
    Case& open = cases_.try_emplace(holder.incarnation, Case{office_.appended()}).first->second;
    if (!office_.is_saved(open.given_up_by)) return;
    if (holder.stage == Stage::given_up) {
        if (!open.sealer) {
            open.sealer = journal::make_sealer(office_.host, office_.settings, holder.incarnation);
        }
        open.sealer->on_tick(now);
        if (!open.sealer->done()) return;
        // With no entry, or one that can't be read, the exchanges list all that they know.
        const auto header = records::read_header(open.sealer->last_entry());
        office_.restate_moves();
        office_.commit(records::Sealed{holder.incarnation, header ? header->last_serial : 0});
        open.sealer.reset();
    }
    if (now - open.asked_at < ask_again_after) return;
    open.asked_at = now;
    for (std::uint32_t exchange = 0; exchange < office_.books.exchanges(); ++exchange) {
        if ((holder.logins_closed >> exchange & 1) != 0) continue;
        // Its list would lack the accounts that have arrived.
        if (office_.books.moves().is_unswitched(exchange)) continue;
        const CloseLogin close{.shard = office_.shard,
                               .login = holder.incarnation,
                               .saved_serial = holder.saved_serial};
        office_.tell_exchange(exchange, SumLogin{close});
        office_.tell_exchange(exchange, close);
    }
}

HolderState Recovery::state_of(Instant now, Seat seat) const {
    const Stage stage = office_.books.holders()[seat].stage;
    if (stage == Stage::given_up) return HolderState::sealing;
    if (stage == Stage::sealed) return HolderState::closing_logins;
    return now < sessions_.all()[seat].lease_until ? HolderState::leased : HolderState::expired;
}

}  // namespace headroom::ledger
