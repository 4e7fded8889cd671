#include "ledger/moves/grounds.h"

#include "ledger/books/parcel.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t digested_commands_max = 16;
constexpr std::size_t move_note_bytes_max = 1024;

// A stopgap counts as its kill, which may come at another place in the order.
std::uint64_t digest_of(const CommandLog& log) {
    std::set<std::uint64_t> ids;
    for (auto each = log.for_all.rbegin();
         each != log.for_all.rend() && ids.size() < digested_commands_max; ++each) {
        ids.insert(is_stopgap(*each) ? ~each->id : each->id);
    }
    std::uint64_t digest = 0;
    for (const std::uint64_t id : ids) digest = digest * 0x100000001b3 + id;
    return digest;
}

// A move begins a new term on both shards, which is no time to be without a gateway.
Result<> check_is_calm(Instant now, const Office& office, const Sessions& sessions) {
    const Books& books = office.books;
    if (books.moves().is_busy()) return failure("shard {} is in another move", office.shard);
    if (!books.absentees().empty())
        return failure("shard {} waits for an exchange to list an ended gateway's orders",
                       office.shard);
    for (Seat seat = 0; seat < books.holders().size(); ++seat) {
        const Holder& holder = books.holders()[seat];
        const bool is_well = holder.stage == Stage::live && !books.is_silent(holder.incarnation) &&
                             sessions.is_responsive(now, sessions.all()[seat]);
        if (holder.stage != Stage::vacant && !is_well) {
            return failure("shard {} doesn't hear gateway:{}, or is reclaiming its budget",
                           office.shard, gateway_of(holder.incarnation));
        }
    }
    for (std::uint32_t exchange = 0; exchange < books.exchanges(); ++exchange) {
        if (!books.is_retired(exchange) && (office.exchanges_heard >> exchange & 1) == 0)
            return failure("shard {} doesn't hear exchange:{}", office.shard, exchange);
    }
    return {};
}

Result<> check_ground(const Office& office, const MoveProgress& wanted) {
    const Books& books = office.books;
    const CommonGround own = ground_of(books);
    const CommonGround& other = wanted.ground;
    if (own.commands != other.commands)
        return failure("one of shards {} and {} lacks a command", office.shard, wanted.receiver);
    const auto is_reclaimed = [&](Incarnation each) { return books.was_reclaimed(each); };
    if (!std::ranges::includes(other.gateways, own.gateways) ||
        std::ranges::any_of(other.gateways, is_reclaimed))
        return failure("a gateway has just started or ended");
    std::vector<InstrumentId> disputed;
    std::ranges::set_symmetric_difference(own.awaited, other.awaited, std::back_inserter(disputed));
    if (!disputed.empty()) {
        const InstrumentId id = disputed.front();
        return failure(
            "only one of shards {} and {} waits for a price of {}; if it is right, `unrestrict` "
            "ends that",
            office.shard, wanted.receiver,
            books.reference().is_listed(id) ? books.reference().symbol(id) : "a former instrument");
    }
    if (books.standing().turnover.unconfirmed != 0)
        return failure("some gateway has yet to confirm a change of contracts");
    return {};
}

Result<> check_account(const Office& office, AccountId id) {
    const Books& books = office.books;
    if (!books.owns(id)) return failure("shard {} has no account {}", office.shard, raw(id));
    if (books.account(id).run_completed == 0 || books.ceilings().earmarked(id) != 0)
        return failure("{} has yet to be valued", books.reference().account_name(id));
    return {};
}

}  // namespace

CommonGround ground_of(const Books& books) {
    CommonGround ground{digest_of(books.commands())};
    for (const Holder& holder : books.holders()) {
        if (holder.stage == Stage::live) ground.gateways.push_back(holder.incarnation);
    }
    std::ranges::sort(ground.gateways);
    for (const AwaitedPrice& each : books.standing().turnover.awaited)
        ground.awaited.push_back(each.underlying);
    return ground;
}

Result<> check_arrival(Instant now, const Office& office, const Sessions& sessions,
                       const MoveRequest& request) {
    const std::vector<AccountId>& ids = request.accounts;
    if (request.giver >= office.settings.topology.shards || request.giver == office.shard)
        return failure("shard {} can't give accounts to shard {}", request.giver, office.shard);
    if (ids.size() > moved_accounts_max ||
        std::ranges::adjacent_find(ids, std::greater_equal{}) != ids.end())
        return failure("a move has at most {} accounts, in ascending order", moved_accounts_max);
    if (request.who.empty() || request.why.empty() ||
        request.who.size() + request.why.size() > move_note_bytes_max)
        return failure("a move must say who and why, in at most {} bytes", move_note_bytes_max);
    return check_is_calm(now, office, sessions);
}

Result<> check_release(Instant now, const Office& office, const Sessions& sessions,
                       const MoveProgress& wanted) {
    if (auto calm = check_is_calm(now, office, sessions); !calm) return calm;
    if (auto same = check_ground(office, wanted); !same) return same;
    for (const AccountId id : wanted.accounts) {
        if (auto valid = check_account(office, id); !valid) return valid;
    }
    const Parcel parcel = office.books.parcel_of(wanted.accounts, wanted.receiver);
    if (wire::encode(parcel).size() > journal::entry_bytes_max * 3 / 4)
        return failure("{}", parcel_too_large);
    return {};
}

}  // namespace headroom::ledger
