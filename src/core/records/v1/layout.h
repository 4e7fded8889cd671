// Version 1 of a shard's journal records, as release 4b40c14 wrote them. Never change this file.
//
// It names no type from elsewhere, so that no change to today's structs can alter how stored bytes
// are read. Ids and enumerations are plain numbers.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <variant>
#include <vector>

namespace headroom::records::v1 {

inline constexpr std::uint8_t format = 1;

struct Money {
    std::int64_t micros = 0;
};
struct Price {
    std::int64_t micros = 0;
};

struct Position {
    std::uint32_t instrument = 0;
    std::uint32_t padding = 0;
    std::int64_t quantity = 0;
};
struct Contract {
    std::uint32_t underlying = 0;
    std::uint32_t kind = 0;
    std::uint32_t sector = 0;
    std::uint32_t padding = 0;
    double multiplier = 0;
    double scan_range = 0;
    Price opening_price;
    double strike = 0;
    double expiry_days = 0;
    double volatility = 0;
};
struct Instrument {
    std::string symbol;
    std::string sector;
    Contract contract;
};
struct Account {
    std::string name;
    std::string desk;
    std::uint32_t kind = 0;
    std::uint8_t cancel_on_deficit = 0;
    Money equity;
    std::vector<Position> positions;
};
struct Controls {
    std::int64_t quantity_max = 0;
    Money value_max;
    double price_collar = 0;
    std::uint32_t duplicates_max = 0;
    std::uint32_t orders_per_s_max = 0;
};

struct Sensitivity {
    std::uint32_t underlying = 0;
    std::uint32_t sector = 0;
    Price price;
    double value = 0;
    double margin = 0;
};
struct Curve {
    struct Point {
        float worst_value = 0;
        float least_rise = 0;
        float most_rise = 0;
    };
    std::uint32_t sensitivity = 0;
    float weight = 0;
    float rounding = 0;
    std::array<Point, 17> points{};
};
struct Outcome {
    Money equity;
    Money limit;
    std::vector<Sensitivity> sensitivities;
    std::vector<Position> closable;
    std::vector<Curve> curves;
    std::array<double, 17> common_values{};
};

struct ClosingKey {
    std::uint32_t account = 0;
    std::uint32_t instrument = 0;
    std::uint8_t side = 0;
    std::uint8_t padding[7]{};
};
struct DropEvent {
    std::uint64_t incarnation = 0;
    std::uint64_t serial = 0;
    Money unit_charge;
    Price price;
    std::uint64_t id = 0;
    std::uint32_t account = 0;
    std::uint32_t instrument = 0;
    std::int32_t quantity = 0;
    std::uint32_t connection = 0;
    std::uint8_t kind = 0;
    std::uint8_t side = 0;
    std::uint64_t replaces : 48 = 0;
};
static_assert(sizeof(DropEvent) == 64);

struct AccountOpened {
    std::uint32_t account = 0;
    Money cash;
    std::vector<Position> positions;
};
struct Joined {
    std::uint64_t incarnation = 0;
};
struct Granted {
    std::uint32_t account = 0;
    std::uint32_t seat = 0;
    Money amount;
};
struct Returned {
    std::uint32_t account = 0;
    std::uint32_t seat = 0;
    Money amount;
};
struct ClosingMoved {
    ClosingKey key;
    std::uint64_t incarnation = 0;
    std::int64_t granted = 0;
    std::int64_t returned = 0;
};
struct Dropped {
    std::uint32_t exchange = 0;
    std::vector<DropEvent> events;
};
struct RunStarted {
    std::uint32_t account = 0;
};
struct RunCompleted {
    std::uint32_t account = 0;
    std::uint64_t run = 0;
    std::int64_t cpu_ns = 0;
    std::int64_t snapshot_wall_ns = 0;
    Money limit;
    Outcome outcome;
};
struct LimitChanged {
    std::uint32_t account = 0;
    std::uint32_t padding = 0;
    Money limit;
};
struct GivenUp {
    std::uint64_t incarnation = 0;
};
struct Sealed {
    std::uint64_t incarnation = 0;
    std::uint64_t saved_serial = 0;
};
struct Command {
    std::uint64_t id = 0;
    std::uint8_t kind = 0;
    std::uint8_t scope = 0;
    std::uint8_t flag = 0;
    std::uint32_t target = 0;
    std::string desk;
    Money amount;
    Controls controls;
    std::vector<Account> accounts;
    std::vector<Instrument> instruments;
    std::string who;
    std::string why;
    std::int64_t wall_ns = 0;
};

using ShardRecord = std::variant<AccountOpened, Joined, Granted, Returned, ClosingMoved, Dropped,
                                 RunStarted, RunCompleted, LimitChanged, GivenUp, Sealed, Command>;

}  // namespace headroom::records::v1
