// Limits above the account: an operator's tree of groups, desks and the firm, and what it comes to.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"

namespace headroom {

class Reference;

enum class CreditKind : std::uint8_t { margin, daily_value };
inline constexpr std::array credit_kinds{CreditKind::margin, CreditKind::daily_value};
inline constexpr std::array<std::string_view, 2> credit_kind_names{"margin", "daily_value"};

enum class CreditLevel : std::uint8_t { account, group, desk, firm };
inline constexpr std::array<std::string_view, 4> credit_level_names{"account", "group", "desk",
                                                                    "firm"};

struct ByKind {
    Money margin;
    Money daily_value;

    constexpr Money& operator[](CreditKind kind) {
        return kind == CreditKind::margin ? margin : daily_value;
    }
    constexpr Money operator[](CreditKind kind) const {
        return kind == CreditKind::margin ? margin : daily_value;
    }
    friend constexpr bool operator==(ByKind, ByKind) = default;
};

inline constexpr Money unlimited{INT64_MAX};
inline constexpr ByKind no_limits{unlimited, unlimited};

constexpr Reason block_for(CreditKind kind) {
    return kind == CreditKind::margin ? Reason::credit_limit : Reason::daily_value_limit;
}

// What one lot adds to the day's gross value. Gateways and shards must agree to the millionth.
inline Money lot_value(Price price, double multiplier) {
    const double micros = std::abs(micros_of<double>(price)) * multiplier;
    return {static_cast<std::int64_t>(std::min(micros, 1e18))};
}
constexpr Money for_lots(Money lot, Quantity lots) { return times(lot, lots).value_or(money_max); }
// Nothing bounds a sum over accounts, but beyond this it is over every limit.
constexpr Money bounded(WideMicros sum) {
    constexpr WideMicros most = 2 * money_max.micros;
    return {static_cast<std::int64_t>(std::clamp(sum, -most, most))};
}

// One line of an operator's file. A set_credit has all of them as its body.
struct CreditRow {
    std::string name;
    CreditLevel level = CreditLevel::group;
    std::string parent;  // If it is empty, the firm.
    ByKind limits = no_limits;
    AccountId account = any_account;  // An account's full id, which outlasts a change of its name.

    friend bool operator==(const CreditRow&, const CreditRow&) = default;
};

// A row that has a limit is a node. It keeps its number for as long as it has one.
using CreditNodeId = std::uint16_t;
inline constexpr std::size_t credit_nodes_max = 16'384;  // Number zero is none.
inline constexpr std::size_t credit_rows_max = 60'000;
inline constexpr std::size_t credit_depth_max = 3;  // Nodes between an account and the firm.

// What is escrowed: one kind of one node.
struct CreditKey {
    CreditNodeId node = 0;
    CreditKind kind = CreditKind::margin;
    std::uint8_t padding = 0;

    [[nodiscard]] constexpr std::size_t place() const { return node * 2U + raw(kind); }
};

// The nodes that an account counts against, descending and up to the first zero: its own, those
// above it, those of its desk, and the firm.
struct CreditPath {
    std::array<CreditNodeId, 2 * credit_depth_max + 2> nodes{};

    [[nodiscard]] constexpr bool empty() const { return nodes[0] == 0; }
    [[nodiscard]] constexpr const CreditNodeId* begin() const { return nodes.data(); }
    [[nodiscard]] constexpr const CreditNodeId* end() const {
        const CreditNodeId* last = begin();
        while (last != begin() + nodes.size() && *last != 0) ++last;
        return last;
    }
    friend constexpr auto operator<=>(const CreditPath&, const CreditPath&) = default;
};

struct CreditNode {
    std::string name;
    CreditLevel level = CreditLevel::group;
    ByKind limits = no_limits;  // With none, its number is free.
    // The edition since which it has had the same accounts and kinds. All that was counted or lent
    // under its number before then is void.
    std::uint32_t born = 0;
    std::uint32_t lowered = 0;  // The last edition that lowered a limit of its.

    friend bool operator==(const CreditNode&, const CreditNode&) = default;
};

// Every shard works out the same editions, as all take the same commands in the same order.
struct CreditTree {
    std::uint32_t edition = 0;
    std::vector<CreditNode> nodes;  // By number. It is empty if no limit is set.
    std::vector<CreditPath> paths;
    std::vector<std::uint16_t> path_by_account;

    [[nodiscard]] bool empty() const { return nodes.empty(); }
    [[nodiscard]] std::size_t keys() const { return nodes.size() * credit_kinds.size(); }
    [[nodiscard]] CreditPath path_of(AccountId id) const {
        return raw(id) < path_by_account.size() ? paths[path_by_account[raw(id)]] : CreditPath{};
    }
    [[nodiscard]] Money limit_of(CreditKey key) const {
        return key.node < nodes.size() ? nodes[key.node].limits[key.kind] : unlimited;
    }
    // Whether the key has a limit, and meant the same to somebody who had that edition.
    [[nodiscard]] bool has_since(CreditKey key, std::uint32_t then) const {
        return raw(key.kind) < credit_kinds.size() && limit_of(key) != unlimited &&
               nodes[key.node].born <= then;
    }
    void for_each_key(auto visit) const {
        for (std::size_t node = 0; node < nodes.size(); ++node) {
            for (const CreditKind kind : credit_kinds) {
                if (nodes[node].limits[kind] != unlimited)
                    visit(CreditKey{static_cast<CreditNodeId>(node), kind});
            }
        }
    }
    friend bool operator==(const CreditTree&, const CreditTree&) = default;
};

struct CreditFault {
    std::size_t row = 0;
    std::string what;
};
// The first thing that keeps these rows from being a tree.
std::optional<CreditFault> fault_in(std::span<const CreditRow> rows);

// The next edition, from rows that have no fault.
CreditTree grow_tree(const CreditTree& before, std::span<const CreditRow> rows,
                     const Reference& reference);

// Such as "group FUNDS".
std::string name_of(const CreditNode& node);

}  // namespace headroom
