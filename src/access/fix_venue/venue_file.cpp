#include "fix_venue/venue_file.h"

#include <fmt/format.h>

#include <ctime>

#include "base/parse.h"
#include "config/files.h"
#include "config/secrets.h"
#include "config/toml_text.h"
#include "fix/engine.h"
#include "runtime/clock.h"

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

std::optional<std::chrono::minutes> parse_time(std::string_view text) {
    if (text.size() != 5 || text[2] != ':') return std::nullopt;
    const unsigned hours = parse_number<unsigned>(text.substr(0, 2)).value_or(24);
    const unsigned minutes = parse_number<unsigned>(text.substr(3)).value_or(60);
    if (hours >= 24 || minutes >= 60) return std::nullopt;
    return std::chrono::minutes(60 * hours + minutes);
}

// The C library takes an unknown zone for UTC.
bool is_zone(const std::string& name) {
    const char* folder = std::getenv("TZDIR");
    if (name.starts_with('/') || name.find('.') != std::string::npos) return false;
    const auto rules = config::read_file(
        std::filesystem::path(folder != nullptr ? folder : "/usr/share/zoneinfo") / name,
        bytes_max);
    return rules && rules->starts_with("TZif");
}

// The C library knows a zone only through the environment, which a running adapter must not change.
std::vector<std::int64_t> daily_moments(std::chrono::minutes time, const std::string& zone) {
    constexpr int days = 20 * 366;
    const char* set = std::getenv("TZ");
    const auto before = set != nullptr ? std::optional<std::string>(set) : std::nullopt;
    setenv("TZ", zone.empty() ? "UTC0" : (":" + zone).c_str(), 1);
    tzset();
    const std::time_t now = runtime::wall_ns() / 1'000'000'000;
    std::tm today{};
    localtime_r(&now, &today);
    std::vector<std::int64_t> moments;
    for (int day = -7; day < days; ++day) {
        std::tm then = today;
        then.tm_mday += day;
        then.tm_hour = static_cast<int>(time / 1h);
        then.tm_min = static_cast<int>(time.count() % 60);
        then.tm_sec = 0;
        then.tm_isdst = -1;
        moments.push_back(std::mktime(&then));
    }
    before ? setenv("TZ", before->c_str(), 1) : unsetenv("TZ");
    tzset();
    return moments;
}

std::vector<std::int64_t> read_resets(Table& table) {
    const std::string reset_at = table.text("reset_at");
    const std::string zone = table.text("time_zone");
    const auto time = parse_time(reset_at);
    table.require(reset_at.empty() || time, "reset_at", "a time, like \"22:00\"");
    table.require(zone.empty() || !reset_at.empty(), "time_zone", "given with reset_at");
    table.require(zone.empty() || is_zone(zone), "time_zone",
                  "a zone of this machine's tzdata, like \"America/New_York\"");
    return time ? daily_moments(*time, zone) : std::vector<std::int64_t>{};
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

SessionSettings read_session(Table& top, const char* name) {
    Table table = top.table(name);
    SessionSettings session{name};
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
    session.resets_s = read_resets(table);
    session.tls = read_tls(table, session.address);
    table.refuse_others();
    return session;
}

}  // namespace

Result<VenueFile> load_venue_file(const std::filesystem::path& path) {
    const auto document =
        config::read_private_file(path, bytes_max).and_then([&](const std::string& text) {
            return config::parse_toml(text, path.string());
        });
    if (!document) return tl::unexpected(document.error());
    Result<> status;
    Table top(path, *document, status);
    VenueFile file{read_session(top, "orders"), read_session(top, "drop_copy")};
    constexpr std::string_view steps = "from 0.000001 to 1000000";
    const double step = top.value("price_step", to_double(file.price_step), steps);
    top.require(step >= 1e-6 && step <= 1e6, "price_step", steps);
    file.asks_for_open_orders = top.value("ask_for_open_orders", true, "true or false");
    file.drop_copy.is_drop_copy = true;
    const bool shares = top.value("shares_drop_copy", false, "true or false");
    if (document->contains("shares_drop_copy")) {
        file.sharing = shares ? adapter::DropCopy::shared : adapter::DropCopy::own;
    }
    file.whole_symbols = top.texts("whole_symbols");
    top.refuse_others();
    return status.map([&] {
        file.price_step = price_near(step);
        return file;
    });
}

}  // namespace headroom::fix_venue
