#include "history/documents.h"

#include "protocol/stored_layout.h"

namespace headroom::history {
namespace {

using Named = std::vector<std::pair<std::string, Buffer>>;

// Never change the structs in this namespace.
namespace stored {

template <class Settings>
struct Setup {
    Settings settings;
    std::vector<Instrument> instruments;
    std::vector<Account> accounts;
    std::int64_t start_ns = 0;
    std::int64_t end_ns = 0;
    std::uint64_t orders_scheduled = 0;
    std::uint32_t share_index = 0;
    std::uint32_t share_count = 1;
};

// A Document::first_setup has its settings in one block.
using Block = std::array<std::uint8_t, 192>;
struct Field {
    const char* name;
    std::size_t offset;
    std::size_t size;
};
constexpr auto block_fields = std::to_array<Field>({
    {"topology", 0, 32},         {"controls", 32, 32},
    {"lease_term", 64, 8},       {"lease_renewal", 72, 8},
    {"lease_margin", 80, 8},     {"leader_heartbeat", 88, 8},
    {"leader_timeout", 96, 8},   {"tick", 104, 8},
    {"price_threshold", 112, 8}, {"market_collar", 120, 8},
    {"price_age_max", 128, 8},   {"answer_when", 136, 1},
    {"answer_deadline", 144, 8}, {"unsaved_age_max", 152, 8},
    {"ring_records", 160, 4},    {"open_orders_max", 164, 4},
    {"connections_max", 168, 4}, {"answers_remembered", 172, 4},
    {"additions_max", 176, 4},   {"run_age_max", 184, 8},
});

struct AccountRow {
    AccountId account{};
    std::uint32_t unused_flags = 0;
    Money limit;
    Money unused_capacity;
    Money held;
    std::array<Money, 2> unused_exposure{};
    Money cash;
    std::array<std::int64_t, 2> unused_run{};
};
struct HolderRow {
    Incarnation incarnation{};
    std::uint64_t unused_state = 0;
    Money held;
    Money free;
};
struct AccountDetail {
    AccountRow row;
    std::vector<HolderRow> holders;
    std::vector<Position> positions;
};
struct GatewayAccountRow {
    AccountId account{};
    std::uint32_t padding = 0;
    Money unused_open;
    Money free;
};
struct GatewayView {
    Incarnation incarnation{};
    std::uint8_t unused_ready = 0;
    std::array<std::uint64_t, 2> unused_backlogs{};
    std::uint64_t journal_bytes = 0;
    std::uint64_t refill_messages = 0;
    std::array<std::uint64_t, 128> answers{};
    std::array<std::uint64_t, 80> unused_timings{};
    std::vector<GatewayAccountRow> accounts;
};
struct Books {
    std::int64_t asked_ns = 0;
    std::vector<AccountDetail> accounts;
    std::vector<GatewayView> gateways;
};

}  // namespace stored

// The audit reads these, so a change of their layout needs a migration here.
static_assert(sizeof(Topology) == 44 && sizeof(Position) == 16);

template <class SetupType, class Visitor>
void visit_named(SetupType& setup, Visitor&& visit) {
    visit("topology", setup.settings.topology);
    visit("controls", setup.settings.controls);
    visit("counts_by_scenario", setup.counts_by_scenario);
    visit("tick_step", setup.tick_step);
    visit("gateways_ask", setup.gateways_ask);
    visit("scales_threshold", setup.scales_threshold);
    visit("hop_ns", setup.hop_ns);
    visit("credit", setup.credit);
    visit("days_opened", setup.days_opened);
    visit_settings(setup.settings, visit);
}

Named named(const stored::Block& block) {
    Named list{{"counts_by_scenario", {0}}, {"gateways_ask", {0}}};
    for (const auto& [name, offset, size] : stored::block_fields) {
        list.emplace_back(name, Buffer(block.begin() + offset, block.begin() + offset + size));
    }
    return list;
}
const Named& named(const Named& list) { return list; }

// A setting that the history lacks keeps its default.
template <class Settings>
Result<Setup> decode_as(Bytes bytes, Release release) {
    auto old = wire::decode<stored::Setup<Settings>>(bytes, StoredLayout{release});
    if (!old) return failure("the setup is damaged, or from another version");
    Setup setup{.instruments = std::move(old->instruments),
                .accounts = std::move(old->accounts),
                .start_ns = old->start_ns,
                .end_ns = old->end_ns,
                .orders_scheduled = old->orders_scheduled,
                .share_index = old->share_index,
                .share_count = old->share_count,
                .scales_threshold = false};
    const Named& list = named(old->settings);
    visit_named(setup, [&]<class Value>(const char* key, Value& value) {
        const auto found = std::ranges::find(list, key, &Named::value_type::first);
        if (found == list.end()) return;
        if constexpr (std::is_same_v<Value, bool>) {
            value = found->second != Buffer{0};
        } else if constexpr (std::is_same_v<Value, Topology>) {
            Buffer whole = found->second;
            // These came later.
            if (whole.size() == offsetof(Topology, copies)) wire::put(whole, value.copies);
            if (whole.size() < sizeof value) whole.resize(sizeof value);
            value = wire::decode<Value>(whole).value_or(value);
        } else {
            value = wire::decode<Value>(found->second).value_or(value);
        }
    });
    return setup;
}

// Copies the fields that the audit reads, either way.
template <class To, class From>
To convert_books(const From& from) {
    To to{.asked_ns = from.asked_ns};
    for (const auto& detail : from.accounts) {
        auto& copy = to.accounts.emplace_back();
        copy.row.account = detail.row.account;
        copy.row.limit = detail.row.limit;
        copy.row.held = detail.row.held;
        copy.row.cash = detail.row.cash;
        copy.positions = detail.positions;
        for (const auto& holder : detail.holders) {
            copy.holders.push_back(
                {.incarnation = holder.incarnation, .held = holder.held, .free = holder.free});
        }
    }
    for (const auto& view : from.gateways) {
        auto& copy = to.gateways.emplace_back();
        copy.incarnation = view.incarnation;
        copy.journal_bytes = view.journal_bytes;
        copy.refill_messages = view.refill_messages;
        copy.answers = view.answers;
        for (const auto& row : view.accounts) {
            copy.accounts.push_back({.account = row.account, .free = row.free});
        }
    }
    return to;
}

}  // namespace

Buffer encode(const Setup& setup) {
    Named list;
    visit_named(setup, [&](const char* key, const auto& value) {
        list.emplace_back(key, wire::encode(value));
    });
    return wire::encode(stored::Setup<Named>{std::move(list), setup.instruments, setup.accounts,
                                             setup.start_ns, setup.end_ns, setup.orders_scheduled,
                                             setup.share_index, setup.share_count});
}

Buffer encode(const Books& books) { return wire::encode(convert_books<stored::Books>(books)); }

Result<Setup> decode_setup(Document document, Bytes bytes) {
    const Release release = document == Document::setup ? Release::current : Release::up_to_0_5;
    return document == Document::first_setup ? decode_as<stored::Block>(bytes, release)
                                             : decode_as<Named>(bytes, release);
}

Result<Books> decode_books(Bytes bytes) {
    const auto books = wire::decode<stored::Books>(bytes);
    if (!books) return failure("the books are damaged, or from another version");
    return convert_books<Books>(*books);
}

}  // namespace headroom::history
