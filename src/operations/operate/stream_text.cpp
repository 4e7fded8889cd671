#include "operate/stream_text.h"

#include <nlohmann/json.hpp>

#include "client/names.h"
#include "lookup/aftermath.h"
#include "operate/journals.h"
#include "operate/table.h"
#include "operate/venue_names.h"
#include "operate/words.h"
#include "protocol/labels.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr std::string_view cursor_begins = R"({"type":"cursor","cursor":")";
constexpr std::string_view cursor_ends = "\"}\n";
// Known names are used on while shard 0 fails over, so that the stream doesn't wait for it.
constexpr Duration refresh_every = 500ms;
constexpr Duration refresh_patience = 50ms;

}  // namespace

void StreamText::begin(std::string_view type, std::int64_t wall_us) {
    if (page_.empty()) refresh_names();
    page_.append(R"({"type":")").append(type) += '"';
    if (session_.file().settings.shadow) add_raw("shadow", "true");
    if (wall_us <= 0) return;
    if (const auto second = wall_us / 1'000'000; std::exchange(second_, second) != second)
        time_ = time_text(wall_us * 1000);
    for (auto digit = time_.end() - 2; *digit != '.'; --digit, wall_us /= 10)
        *digit = static_cast<char>('0' + wall_us % 10);
    add_text("time", time_);
}

void StreamText::add_raw(std::string_view name, std::string_view value) {
    page_.append(",\"").append(name).append("\":").append(value);
}

void StreamText::add_number(std::string_view name, std::int64_t number) {
    const fmt::format_int digits(number);
    add_raw(name, {digits.data(), digits.size()});
}

void StreamText::add_text(std::string_view name, std::string_view text) {
    if (text.empty()) return;
    const auto is_plain = [](char each) {
        return each >= ' ' && each <= '~' && each != '"' && each != '\\';
    };
    if (std::ranges::all_of(text, is_plain)) {
        add_raw(name, "\"");
        page_.append(text) += '"';
        return;
    }
    using nlohmann::json;
    add_raw(name, json(text).dump(-1, ' ', false, json::error_handler_t::replace));
}

void StreamText::refresh_names() {
    if (runtime::now() < refresh_at_) return;
    // The files' names may be years old.
    const bool is_first = refresh_at_ == Instant{};
    const Result<> refreshed = session_.refresh(is_first ? ledger_patience : refresh_patience);
    if (is_first) status_ = refreshed;
    refresh_at_ = runtime::now() + refresh_every;
}

// A denial may have an id that nothing ever had, so those cost one question for each page at most.
void StreamText::add_names(AccountId full, InstrumentId instrument, bool is_denial) {
    const auto names = [&] {
        const Reference& reference = *session_.reference();
        return std::pair{full == any_account ? "" : recorded_name(reference, full),
                         instrument == any_instrument ? "" : symbol_of(reference, instrument)};
    };
    auto known = names();
    const bool is_unknown = known.first.starts_with('#') || known.second.starts_with('#');
    if (is_unknown && status_ && !nameless_.contains({full, instrument}) &&
        !(is_denial && std::exchange(has_asked_, true))) {
        status_ = session_.refresh(ledger_patience);
        if (status_ && session_.reference() != recalled_) status_ = session_.learn_every_name();
        recalled_ = session_.reference();
        nameless_.insert({full, instrument});
        known = names();
    }
    add_text("account", known.first);
    add_text("symbol", known.second);
}

AccountId StreamText::holder_for(const stream::Fill& fill) {
    const auto holder =
        status_.and_then([&] { return holders_.of(fill.event, fill.shard, fill.entry); });
    if (!holder) status_ = tl::unexpected(holder.error());
    return holder.value_or(fill.event.account);
}

void StreamText::add_handling(const Handling& handling) {
    if (handling.time_in_force != TimeInForce::day)
        add_text("time_in_force", name_of(handling.time_in_force));
    if (handling.is_stop()) add_raw("stop_price", client::decimal_of(handling.stop_price));
}

void StreamText::add_labels(const records::Record& record) {
    if (record.labels.empty()) return;
    const Labels labels = unpack_labels(record.labels);
    add_text("client", labels.client);
    add_text("trader", labels.trader);
    add_text("cl_ord_id", labels.cl_ord_id);
    add_text("why", labels.text);
    if (concerns_venue(record.labels)) add_text("fix_fields", fix_fields_of(&record));
}

void StreamText::on_decision(const records::Record& record, stream::Source source) {
    begin(record.is_answer() ? "decision" : "voided", record.wall_us);
    add_text("token", client::text_of(record.token));
    if (record.is_answer()) {
        const bool is_denial = record.kind == records::Kind::denial;
        add_text("verdict",
                 verdict_name(verdict_of(record.reason), session_.file().settings.shadow));
        if (is_denial) add_text("reason", name_of(record.reason));
        // An exchange's list has only the account's place.
        const bool is_listed = source == stream::Source::exchange;
        add_names(is_listed ? session_.reference()->full_id_at(record.account) : record.account,
                  record.instrument, is_denial);
        add_text("side", side_name(record.side));
        add_text("short_sale", short_sale_name(record.short_sale));
        add_number("quantity", record.quantity);
        if (record.price != market_price) add_raw("price", client::decimal_of(record.price));
        if (!is_listed) add_raw("charge", client::decimal_of(record.charge.micros));
        if (record.market) add_raw("market_price", client::decimal_of(*record.market));
        if (record.replaces != 0)
            add_number("replaces_serial", static_cast<std::int64_t>(record.replaces));
        client::IdText room;
        add_text("order", client::text_of(lookup::order_id_of(record), room));
        add_number("gateway", gateway_of(record.token.incarnation));
        add_handling(record.handling);
        add_labels(record);
        if (source != stream::Source::journal) add_text("source", is_listed ? "exchange" : "ring");
    }
    page_ += "}\n";
}

void StreamText::on_fill(const stream::Fill& fill) {
    const DropEvent& event = fill.event;
    const bool is_transfer = event.role() == FillRole::transfer;
    if (is_transfer && event.token.incarnation == Incarnation{}) return;
    begin(is_transfer ? "attribution" : "fill", fill.wall_ns / 1000);
    add_text("fill", fill.name());
    add_names(holder_for(fill), event.instrument, /*is_denial=*/false);
    add_text("side", side_name(event.side));
    add_text("short_sale", short_sale_name(event.short_sale));
    add_number("quantity", event.quantity);
    add_raw("price", client::decimal_of(event.price));
    add_number("exchange", fill.exchange);
    if (event.token.incarnation != Incarnation{}) add_text("token", client::text_of(event.token));
    add_text("venue_cl_ord_id", fill.ids.cl_ord_id);
    add_text("venue_order_id", fill.ids.order_id);
    add_text("venue_exec_id", fill.ids.exec_id);
    add_text("venue_exec_ref_id", fill.ids.exec_ref_id);
    for (const auto& [name, tag] : trade_details) {
        const std::string value = detail_in(fill.ids, tag);
        const auto micros = name == "commission" ? client::parse_decimal(value) : std::nullopt;
        micros ? add_raw(name, client::decimal_of(*micros)) : add_text(name, value);
    }
    page_ += "}\n";
}

void StreamText::on_gap(journal::JournalId journal) {
    begin("gap", 0);
    journal::is_shard(journal)
        ? add_number("shard", static_cast<std::int64_t>(raw(journal)))
        : add_number("gateway", gateway_of(journal::incarnation_of(journal)));
    page_ += "}\n";
}

Result<std::string> StreamText::take_page(std::string_view cursor) {
    has_asked_ = false;
    nameless_.clear();
    std::string page = page_.append(cursor_begins).append(cursor).append(cursor_ends);
    page_.clear();
    return status_.map([&] { return std::move(page); });
}

// Within a value, each quotation mark has a backslash. So no client's text can pass for a cursor.
std::optional<LastCursor> last_cursor_in(std::string_view pages) {
    pages = pages.substr(0, pages.rfind('\n') + 1);
    const std::size_t line = pages.rfind(cursor_begins);
    const std::size_t end = pages.find(cursor_ends, line);
    if (end == std::string_view::npos) return std::nullopt;
    const std::size_t start = line + cursor_begins.size();
    return LastCursor{std::string(pages.substr(start, end - start)), end + cursor_ends.size()};
}

}  // namespace headroom::operate
