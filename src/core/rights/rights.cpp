#include "rights/rights.h"

#include "archive/archiver.h"
#include "gateway/orders/mass_cancels.h"
#include "journal/keeper_view.h"
#include "journal/messages.h"
#include "journal/tenure.h"
#include "ledger/room_view.h"
#include "prices/protocol.h"
#include "protocol/absence.h"
#include "protocol/budget.h"
#include "protocol/client_terms.h"
#include "protocol/credit.h"
#include "protocol/day_start.h"
#include "protocol/editions.h"
#include "protocol/feed_view.h"
#include "protocol/kept_kill.h"
#include "protocol/login_query.h"
#include "protocol/moves.h"
#include "protocol/names_in_use.h"
#include "protocol/open_lots.h"
#include "protocol/past.h"
#include "protocol/positions.h"
#include "protocol/price_view.h"
#include "protocol/requests_end.h"
#include "protocol/risk.h"
#include "protocol/sounding.h"
#include "protocol/trader_cancel.h"

namespace headroom::rights {
namespace {

using journal::JournalId;

// As in protocol/node.h.
enum class Range : MessageType { journals = 2, prices = 3, exchanges = 4, risk = 5, runtime = 7 };

bool is_in(Range range, Frame frame) { return frame.type / 100 == raw(range); }

template <class... Messages>
bool is_any(Frame frame) {
    return ((frame.type == Messages::type) || ...);
}

// The field that follows fields of the types `Before`.
template <class Field, class... Before>
std::optional<Field> field_of(Frame frame) {
    constexpr std::size_t offset = (sizeof(Before) + ... + 0);
    if (frame.body.size() < offset + sizeof(Field)) return std::nullopt;
    return wire::decode<Field>(frame.body.subspan(offset, sizeof(Field)));
}

// Some numbers have a second meaning, so the receiver's role counts too.
bool only_asks(Role to, Frame frame) {
    using namespace journal;
    if (to == Role::keeper && is_any<Canvass>(frame))
        return field_of<Epoch, ClientId, JournalId>(frame) == Epoch{0};
    if (to == Role::keeper && is_any<KeeperQuery>(frame))
        return std::ranges::equal(frame.body, wire::encode(KeeperQuery{}));
    return is_in(Range::runtime, frame) ||
           (to == Role::archiver && is_any<archive::ArchiveQuery>(frame)) ||
           is_any<Fetch, List, Recall, ShardQuery, AccountQuery, ledger::RoomQuery, GatewayQuery,
                  ActivityQuery, OpenLotsQuery, PriceQuery, FeedQuery, LinkQuery, EditionQuery,
                  TraderQuery, KilledQuery, LoginQuery, CreditQuery, TermsQuery, PastQuery,
                  PlacementQuery>(frame);
}

// For a frame to a keeper. Each of these begins with its journal, or with a client and then that.
bool changes_journal(Frame frame) {
    return is_any<journal::Append, journal::Canvass, journal::Drop, journal::Attest>(frame);
}

// A FIX session goes to whichever gateway its client logs on to, so the keepers judge whose it is.
// For that, a gateway must bid and write in its own name.
bool may_change_session(std::uint32_t gateway, Frame frame) {
    if (!is_any<journal::Append, journal::Canvass>(frame)) return is_any<journal::Drop>(frame);
    const auto epoch = field_of<journal::Epoch, journal::ClientId, JournalId>(frame);
    return epoch && journal::holder_in(*epoch) == gateway;
}

bool may_change_journal(NodeId holder, Frame frame) {
    const auto id = is_any<journal::Attest>(frame) ? field_of<JournalId>(frame)
                                                   : field_of<JournalId, journal::ClientId>(frame);
    if (!id) return false;
    switch (holder.role) {
        case Role::gateway:
            if (journal::is_clients_session(*id)) return may_change_session(holder.index, frame);
            return journal::has_one_writer(*id) && !is_any<journal::Drop>(frame) &&
                   gateway_of(journal::incarnation_of(*id)) == holder.index;
        case Role::exchange:
        case Role::standby:
            return id == journal::journal_of_adapter(holder.index);
        case Role::archiver:
            return is_any<journal::Drop, journal::Attest>(frame);
        default:
            return false;
    }
}

bool gateway_may_send(std::uint32_t gateway, Frame frame) {
    const auto is_own = [&](std::optional<Incarnation> incarnation) {
        return incarnation && gateway_of(*incarnation) == gateway &&
               journal::has_one_writer(journal::journal_of(*incarnation));
    };
    switch (frame.type) {
        case BudgetReport::type: {
            // A ledger takes the predecessor for dead.
            const auto predecessor = field_of<Incarnation, std::uint32_t, Incarnation>(frame);
            return is_own(field_of<Incarnation, std::uint32_t>(frame)) &&
                   (predecessor == Incarnation{} || is_own(predecessor));
        }
        case AbsenceReport::type:
            return is_own(field_of<Incarnation, std::uint32_t>(frame));
        case LeaderProbe::type:
        case LoanAsk::type:
        case ScenarioAsk::type:
            static_assert(offsetof(LeaderProbe, incarnation) == sizeof(std::uint64_t));
            static_assert(offsetof(ScenarioAsk, money.incarnation) == sizeof(std::uint64_t));
            return is_own(field_of<Incarnation, std::uint64_t>(frame));
        case OrderBatch::type:
        case LabelledBatch::type:
        case RequestsEnd::type:
            return is_own(field_of<Incarnation>(frame));
        default:
            return is_any<prices::Ping, ExchangePing, NamesInUse, EditionInUse, CorrectionsInUse,
                          Sounding, gateway::TransitQuery, gateway::TransitView>(frame);
    }
}

bool is_part_of_role(NodeId holder, NodeId to, Frame frame) {
    if (to.role == Role::keeper && changes_journal(frame)) return may_change_journal(holder, frame);
    switch (holder.role) {
        case Role::gateway:
            return gateway_may_send(holder.index, frame);
        case Role::keeper:
            return is_any<Sounding, journal::Appended, journal::Vote, journal::Fetched,
                          journal::Survey, journal::Report, journal::Listing>(frame);
        case Role::archiver:
            return is_any<journal::Recalled, journal::CheckpointQuery, journal::CheckpointPart>(
                       frame) ||
                   (to.role == Role::archiver && is_in(Range::journals, frame));
        case Role::risk:
            return is_in(Range::risk, frame);
        case Role::feed:
            return is_in(Range::prices, frame) || is_any<PricesRevisited>(frame);
        case Role::prices:
            return is_in(Range::prices, frame);
        case Role::exchange:
        case Role::standby:
            return is_any<prices::Ping, ClockReading>(frame) ||
                   (is_in(Range::exchanges, frame) &&
                    (to.role == Role::ledger || to.role == Role::gateway ||
                     to == NodeId{Role::standby, holder.index}));
        default:
            return false;
    }
}

}  // namespace

// A ledger decides commands, so nothing would be gained by keeping it from giving one.
bool may_command(NodeId holder) {
    return holder.role == Role::ledger || holder.role == Role::console ||
           (holder.role == Role::tool && holder != viewer);
}

// A tool takes answers only from the nodes that it has asked.
bool may_send(NodeId holder, NodeId to, Frame frame) {
    return may_command(holder) || to.role == Role::tool || is_part_of_role(holder, to, frame) ||
           only_asks(to.role, frame);
}

}  // namespace headroom::rights
