#include "fix_venue/venue_file.h"

#include <fmt/format.h>

#include "config/files.h"
#include "config/secrets.h"
#include "config/toml_text.h"
#include "fix/engine.h"
#include "protocol/passed_fields.h"

namespace headroom::fix_venue {
namespace {

constexpr std::size_t bytes_max = 1 << 20;

// Keeps the first problem, and knows which keys were asked for.
class Table {
public:
    Table(const std::filesystem::path& path, const toml::table& table, Result<>& status)
        : path_(path), table_(table), status_(status) {}

    std::string text(std::string_view key, bool required = false) {
        const toml::node* node = find(key, required);
        if (node == nullptr) return {};
        std::string value = node->value_or(std::string());
        const auto is_control = [](unsigned char each) { return each < ' '; };
        require(!value.empty() && std::ranges::none_of(value, is_control), key,
                "text in quotes, with no control character");
        return value;
    }

    std::vector<std::string> texts(std::string_view key) {
        const toml::node* node = find(key, false);
        std::vector<std::string> values;
        require(node == nullptr || node->is_array(), key, "a list of texts in quotes");
        if (node == nullptr || !node->is_array()) return values;
        for (const toml::node& each : *node->as_array()) {
            require(each.is_string(), key, "a list of texts in quotes");
            values.push_back(each.value_or(std::string()));
        }
        return values;
    }

    std::vector<int> numbers(std::string_view key, std::string_view wanted) {
        const toml::node* node = find(key, false);
        std::vector<int> values;
        require(node == nullptr || node->is_array(), key, wanted);
        if (node == nullptr || !node->is_array()) return values;
        for (const toml::node& each : *node->as_array()) {
            require(each.is_integer() && each.value<int>(), key, wanted);
            values.push_back(each.value_or(0));
        }
        return values;
    }

    template <class Value>
    Value value(std::string_view key, Value fallback, std::string_view wanted) {
        const toml::node* node = find(key, false);
        if (node == nullptr) return fallback;
        require(node->is_boolean() == std::is_same_v<Value, bool> && node->value<Value>(), key,
                wanted);
        return node->value_or(fallback);
    }

    // Of the file that the key names, from this file's folder.
    std::string contents(std::string_view key, bool is_private) {
        const std::string name = text(key);
        if (name.empty()) return {};
        const auto read = is_private ? config::read_private_file : config::read_file;
        const auto found = read(path_.parent_path() / name, bytes_max);
        if (!found) fail(table_.get(key), found.error());
        require(!found || !found->empty(), key, "a file that is not empty");
        return found.value_or("");
    }

    Table table(std::string_view key) {
        static const toml::table none;
        const toml::node* node = find(key, true);
        require(node == nullptr || node->is_table(), key, "a table");
        return {path_, node != nullptr && node->is_table() ? *node->as_table() : none, status_};
    }

    void require(bool holds, std::string_view key, std::string_view wanted) {
        if (!holds) fail(table_.get(key), fmt::format("{} must be {}", key, wanted));
    }

    void refuse_others() {
        for (const auto& [key, node] : table_) {
            if (std::ranges::count(known_, key.str()) != 0) continue;
            fail(&node, fmt::format("unknown key \"{}\"; the keys here are {}", key.str(),
                                    fmt::join(known_, ", ")));
        }
    }

private:
    const toml::node* find(std::string_view key, bool required) {
        known_.push_back(key);
        const toml::node* node = table_.get(key);
        if (node == nullptr && required) fail(nullptr, fmt::format("{} is missing", key));
        return node;
    }

    void fail(const toml::node* node, const std::string& cause) {
        const auto line = (node != nullptr ? node->source() : table_.source()).begin.line;
        if (status_) status_ = failure("{}:{}: {}", path_.string(), line, cause);
    }

    const std::filesystem::path& path_;
    const toml::table& table_;
    Result<>& status_;
    std::vector<std::string_view> known_;
};

Hours read_hours(Table& table, bool is_drop_copy) {
    Hours hours;
    if (const std::string text = table.text("reset_at"); !text.empty()) {
        hours.reset = Moment::parse(text);
        table.require(hours.reset && !hours.reset->date, "reset_at",
                      R"(a time, like "22:00" or "Sun 17:00")");
    }
    if (is_drop_copy) {
        for (const std::string& text : table.texts("quiet_hours")) {
            const auto span = Span::parse(text);
            table.require(span.has_value(), "quiet_hours",
                          fmt::format(R"(spans like "17:00 to 07:00", "Fri 17:00 to Mon 07:00" or )"
                                      R"("2027-12-24 13:00 to 2027-12-27 07:00", and not {:?})",
                                      text));
            if (span) hours.quiet.push_back(*span);
        }
    }
    const std::string zone = table.text("time_zone");
    if (zone.empty()) return hours;
    table.require(hours.reset || !hours.quiet.empty(), "time_zone",
                  "given with reset_at or quiet_hours");
    // The library would also take a path.
    const bool is_name = !zone.starts_with('/') && zone.find_first_of(".:") == std::string::npos;
    table.require(is_name && cctz::load_time_zone(zone, &hours.zone), "time_zone",
                  "a zone of this machine's tzdata, like \"America/New_York\"");
    return hours;
}

std::optional<runtime::TlsContext> read_tls(Table& table, const runtime::Address& address) {
    const std::string authorities = table.contents("authority_file", false);
    const runtime::TlsCertificate own{table.contents("certificate_file", false),
                                      table.contents("key_file", true)};
    table.require(own.chain.empty() == own.key.empty(), "certificate_file", "given with key_file");
    const bool has_files = !authorities.empty() || !own.chain.empty();
    if (!table.value("tls", has_files || !address.is_loopback(), "true or false")) {
        table.require(!has_files, "tls", "true where there are certificates");
        return std::nullopt;
    }
    auto context = runtime::TlsContext::client(authorities, own);
    if (context) return std::move(*context);
    table.require(false, "tls", "given files that it can use: " + context.error());
    return std::nullopt;
}

SessionSettings read_session(Table& top, const char* name, bool is_drop_copy) {
    Table table = top.table(name);
    SessionSettings session{.name = name, .is_drop_copy = is_drop_copy};
    const auto address = runtime::parse_address(table.text("address", true));
    table.require(address && address->port != 0, "address", "like \"fix.example.com:9880\"");
    session.address = address.value_or(session.address);
    session.sender = table.text("sender_comp_id", true);
    session.target = table.text("target_comp_id", true);
    session.username = table.text("username");
    session.password = table.text("password");
    const std::string seconds = fmt::format("from 1 to {}", fix::Engine::heartbeat_s_max);
    const int heartbeat_s = table.value<int>("heartbeat_s", 30, seconds);
    table.require(heartbeat_s >= 1 && heartbeat_s <= fix::Engine::heartbeat_s_max, "heartbeat_s",
                  seconds);
    session.heartbeat = std::chrono::seconds(heartbeat_s);
    session.reset_on_logon = table.value("reset_on_logon", false, "true or false");
    session.is_test = table.value("test_session", false, "true or false");
    session.hours = read_hours(table, is_drop_copy);
    session.tls = read_tls(table, session.address);
    table.refuse_others();
    return session;
}

}  // namespace

Result<VenueFile> load_venue_file(const std::filesystem::path& path, bool is_shadow) {
    const auto document =
        config::read_private_file(path, bytes_max).and_then([&](const std::string& text) {
            return config::parse_toml(text, path.string());
        });
    if (!document) return tl::unexpected(document.error());
    Result<> status;
    Table top(path, *document, status);
    VenueFile file{.is_shadow = is_shadow};
    if (is_shadow) {
        top.require(!document->contains("orders"), "orders",
                    "left out, as a shadow cluster sends none");
        file.has_only_trades = top.value("only_trades", false, "true or false");
    } else {
        file.orders = read_session(top, "orders", /*is_drop_copy=*/false);
    }
    file.drop_copy = read_session(top, "drop_copy", /*is_drop_copy=*/true);
    constexpr std::string_view steps = "from 0.000001 to 1000000";
    const double step = top.value("price_step", to_double(file.price_step), steps);
    top.require(step >= 1e-6 && step <= 1e6, "price_step", steps);
    file.asks_for_open_orders = top.value("ask_for_open_orders", true, "true or false");
    file.asks_for_trades = top.value("ask_for_trades", true, "true or false");
    file.sends_ahead = top.value("send_before_saving", true, "true or false");
    const bool shares = top.value("shares_drop_copy", false, "true or false");
    if (document->contains("shares_drop_copy")) {
        file.sharing = shares ? adapter::DropCopy::shared : adapter::DropCopy::own;
    }
    file.currency = top.text("currency");
    file.whole_symbols = top.texts("whole_symbols");
    file.passed_tags = top.numbers("pass_tags", "a list of FIX tags, like [18, 110, 7928]");
    for (const int tag : file.passed_tags) {
        top.require(
            reach_of(tag) != FieldReach::none, "pass_tags",
            fmt::format("without {}, which is not known to leave an order's risk as it is", tag));
    }
    top.refuse_others();
    return status.map([&] {
        file.price_step = price_near(step);
        return file;
    });
}

}  // namespace headroom::fix_venue
