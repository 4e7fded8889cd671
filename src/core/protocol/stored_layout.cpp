#include "protocol/stored_layout.h"

namespace headroom {
namespace {

// A Contract has only grown at its end since.
constexpr std::size_t contract_bytes_of_0_5 = 64;
static_assert(offsetof(Contract, volatility) + sizeof(double) == contract_bytes_of_0_5);

struct DropEventOf05 {
    Token token;
    Price price;
    std::uint64_t id = 0;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    std::uint32_t connection = 0;
    DropKind kind = DropKind::fill;
    Side side = Side::buy;
    std::uint64_t notes : 46 = 0;  // Its kind says what they mean.
    ShortSale short_sale : 2 = ShortSale::none;
};
static_assert(sizeof(DropEventOf05) == 64);

DropEvent upgraded(const DropEventOf05& old) {
    DropEvent event{.token = old.token,
                    .price = old.price,
                    .id = old.id,
                    .account = old.account,
                    .instrument = old.instrument,
                    .quantity = old.quantity,
                    .connection = old.connection,
                    .kind = old.kind,
                    .side = old.side,
                    .short_sale = old.short_sale};
    const auto bits = [notes = std::uint64_t{old.notes}](int first, int count) {
        return notes >> first & ((1ULL << count) - 1);
    };
    // A number that may be unknown was one more than itself, so that zero could stand for that.
    if (old.kind == DropKind::fill) {
        if (bits(0, 36) != 0) event.set_filled_before(static_cast<Quantity>(bits(0, 36) - 1));
        if (bits(36, 1) != 0) event.mark_surplus();
        if (bits(37, 8) != 0) event.set_generation(bits(37, 8) - 1);
        if (bits(45, 1) != 0) event.leave_to_operator();
    } else if (old.kind == DropKind::released) {
        if (bits(0, 8) != 0) event.cause = static_cast<CancelCause>(bits(0, 8) - 1);
        event.asker = bits(8, 16);
    } else if (old.kind == DropKind::busted || old.kind == DropKind::superseded) {
        event.asker = bits(8, 16);
    } else {
        event.replaces = old.notes;
    }
    return event;
}

}  // namespace

bool StoredLayout::take(Bytes& in, Contract& contract) const {
    if (release == Release::current) return wire::take(in, contract);
    contract = {};
    return wire::take_bytes(in, &contract, contract_bytes_of_0_5);
}

bool StoredLayout::take(Bytes& in, Revised& revised) const {
    return wire::take(in, revised.instrument) && wire::take(in, revised.edition) &&
           take(in, revised.contract);
}

bool StoredLayout::take(Bytes& in, ContractTable::Family& family) const {
    return take(in, family.terms) && wire::take(in, family.edition) &&
           wire::take(in, family.padding);
}

bool StoredLayout::take(Bytes& in, DropEvent& event) const {
    if (release == Release::current) return wire::take(in, event);
    DropEventOf05 old;
    if (!wire::take(in, old)) return false;
    event = upgraded(old);
    return true;
}

}  // namespace headroom
