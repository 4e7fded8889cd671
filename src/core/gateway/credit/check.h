// The check's part in the limits above the account: it takes an order's amounts from every purse on
// the account's path, or from none.
#pragma once

#include "gateway/credit/table.h"
#include "headroom/gateway.h"

namespace headroom::gateway {

struct CreditBlock {
    CreditKey key;
    Money limit;
    Money room;
};
// The limit with the least room on the account's path, if the reason is the block of one.
std::optional<CreditBlock> credit_block(const CreditTableHolder& holder, AccountId account,
                                        Reason reason);
// Such as "group FUNDS". It takes a lock.
std::string name_of(const CreditTableHolder& holder, CreditNodeId node);

class CreditCheck {
public:
    explicit CreditCheck(const CreditTableHolder& holder) : holder_(holder) {}

    // For each order, before its guards. False if no such limit applies, and then the calls below
    // do nothing.
    [[nodiscard]] bool begin(AccountId account) {
        table_ = holder_.get();
        if (table_ == nullptr) [[likely]]
            return false;
        version_ = table_->version.load();
        slip_.path = table_->paths[raw(account)].load();
        has_slip_ = is_denied_ = false;
        return !slip_.path.empty();
    }
    // The next order amends a reduce-only one, which holds no margin whatever its token says.
    void set_replaces_a_close(bool does) { replaces_a_close_ = does; }
    struct Pricing {
        double market = 0;
        double multiplier = 0;
        bool agent_may_reject = false;  // It can't if the caller sends its own orders.
        // While its figures are in doubt: the most margin that a lot may come to book, and the
        // least that it may use.
        Money margin_max;
        std::optional<ByKind> least;
    };
    // What an order would take, and the part of that which could prove a block.
    struct Need {
        ByKind lot;
        ByKind amount;
        ByKind proved;
    };
    [[nodiscard]] Need need_of(const Order& order, const Standing& replaced, const Answer& answer,
                               Pricing pricing) const;
    // For one order, or all the legs of a spread.
    [[nodiscard]] Reason take(std::span<const Need> needs);
    // Before file(), for each leg of a spread that has been approved.
    void set_leg(const Need& need) {
        slip_ = {slip_.path, need.lot, need.amount};
        has_slip_ = true;
    }
    [[nodiscard]] bool is_denied() const { return is_denied_; }
    // Its account can't afford the order, so nothing is to be recalled for it from other gateways.
    void want_nothing() { has_slip_ = false; }
    void put_back();
    // One of the guards: no limit has been added or lowered since begin().
    [[nodiscard]] bool stands() const {
        const CreditTable* table = holder_.get();
        return table == nullptr || (table == table_ && table->version.load() == (version_ & ~1U));
    }

    // The agent must learn of what the order took or lacked, before it can read this record.
    void file(std::uint64_t serial) {
        if (has_slip_) file_slip(serial);
    }
    // The last order was denied, and lacked what other gateways may have.
    [[nodiscard]] bool is_short() const { return has_slip_ && is_short_; }

private:
    void file_slip(std::uint64_t serial);

    const CreditTableHolder& holder_;
    CreditTable* table_ = nullptr;
    std::uint32_t version_ = 0;
    bool has_slip_ = false;
    bool is_denied_ = false;
    bool is_short_ = false;
    bool replaces_a_close_ = false;
    CreditSlip slip_;
    std::uint64_t filed_ = 0;
    std::uint64_t read_ = 0;  // As last seen.
};

}  // namespace headroom::gateway
