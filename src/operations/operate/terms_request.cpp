#include "operate/terms_request.h"

#include "operate/terms_file.h"
#include "operate/terms_words.h"
#include "operate/words.h"

namespace headroom::operate {
namespace {

// It may be a percentage.
std::int64_t read_fraction(const std::string& name, std::string text, Fields& fields) {
    const bool is_percentage = text.ends_with('%');
    if (is_percentage) text.pop_back();
    Fields number(std::map<std::string, std::string>{{name, text}});
    const std::int64_t micros = number.micros(name, is_percentage ? 10'000 * term::one : term::one);
    if (const auto read = number.finish(); !read) fields.fail(read.error());
    return is_percentage ? (micros + 99) / 100 : micros;
}

// A limit of zero takes the term away.
std::int64_t read_value(Term named, Fields& fields) {
    const std::string name(term_names[raw(named)]);
    const std::string text = Fields(fields).text(name);
    const std::optional<std::int64_t> word = text == "0" ? term::unset : word_value(named, text);
    if (word && fields.take_if(name, text)) return *word;
    if (named == Term::margin || named == Term::trading || named == Term::locates) {
        const bool is_number = named == Term::margin && !text.empty() &&
                               std::isdigit(static_cast<unsigned char>(text[0])) != 0;
        const auto value =
            is_number ? margin_value(read_fraction(name, fields.text(name), fields)) : std::nullopt;
        if (!value)
            fields.fail(fmt::format("'{}' must be {}{}", name,
                                    named == Term::margin ? "a percentage up to 100%, " : "",
                                    words_for(named)));
        return value.value_or(0);
    }
    const bool is_money = named == Term::value_max || named == Term::daily_loss_max;
    const std::int64_t limit = named == Term::price_collar
                                   ? read_fraction(name, fields.text(name), fields)
                               : is_money ? fields.micros(name, money_max.micros)
                                          : fields.count(name, order_quantity_max);
    return limit == 0 ? term::unset : limit;
}

// The ledger is asked, as the reference files may take seconds to read.
template <class Id>
Id found(Result<Id> id, Fields& fields) {
    if (!id) fields.fail(id.error());
    return id.value_or(Id{});
}

// These two give the name. A second owner or reach is left over, and so is an error.
std::string read_owner(Fields& fields, Session& session, TermsKey& key, Duration timeout) {
    if (key.layer != Layer::by_hand && !fields.has("account")) {
        key.scope = fields.has("desk") ? Scope::desk : Scope::firm;
        return fields.has("desk") ? fields.text("desk") : std::string();
    }
    std::string name = fields.text("account");
    key.scope = Scope::account;
    if (!name.empty()) key.owner = raw(found(session.find_account(name, timeout), fields));
    return name;
}

std::string read_reach(Fields& fields, Session& session, TermsKey& key, Duration timeout) {
    key.reach = fields.has("symbol")    ? Reach::symbol
                : fields.has("product") ? Reach::product
                                        : Reach::all;
    std::string symbol = key.reach == Reach::all
                             ? ""
                             : fields.text(key.reach == Reach::symbol ? "symbol" : "product");
    if (!symbol.empty()) key.instrument = found(session.find_instrument(symbol, timeout), fields);
    if (key.reach == Reach::symbol || !fields.has("kind")) return symbol;
    const auto* kind = std::ranges::find(kind_names, fields.text("kind"));
    if (kind == kind_names.end()) fields.fail("'kind' must be stock, future or option");
    key.kind = static_cast<TermsKind>((kind - kind_names.begin()) % kind_names.size());
    key.reach = key.reach == Reach::all ? Reach::kind : Reach::kind_of_product;
    return symbol;
}

void read_close_only(Fields& fields, Session& session, Command& command, Duration timeout) {
    TermsRow row{{.layer = Layer::by_hand}};
    const std::string name = read_owner(fields, session, row.key, timeout);
    const bool lifts = fields.flag("lift");
    if (!lifts) row.key.until = read_until(fields, command);
    row.values[Term::trading] = lifts ? term::unset : term::close_only;
    command = command_for(row, {}, std::move(command));
    command.desk = lifts ? "lift close-only for " + name
                         : fmt::format("make {} close-only{}", name, until_text(row.key.until));
    if (!lifts) return;
    TermsChange both{{.rows = {row, row}}};
    both.list.rows.back().key.layer = Layer::by_loss;
    command.body = wire::encode(both);
}

}  // namespace

// Rows are in force from the last one back, so it replaces those up to one that outlasts it.
bool may_loosen(const TermsRow& change, const std::vector<TermsRow>& rows) {
    for (std::size_t each = 0; each < term_count; ++each) {
        const std::int64_t next = change.values.all[each];
        for (auto row = rows.rbegin(); row != rows.rend(); ++row) {
            if (row->values.all[each] < 0) continue;
            if (next == term::unset || next > row->values.all[each]) return true;
            if (lasts_as_long(row->key.until, change.key.until)) break;
        }
    }
    return false;
}

bool is_about_terms(const Request& request) {
    const auto has = [&](const char* field) { return request.fields.contains(field); };
    return request.action == "set-terms" || request.action == "close-only" ||
           (request.action == "controls" &&
            std::ranges::any_of(std::array{"account", "desk", "symbol", "product", "kind"}, has));
}

Until read_until(Fields& fields, const Command& command) {
    if (!fields.has("until")) return Until::changed;
    const Result<Until> until = parse_until(fields.text("until"), command.wall_ns);
    if (!until) fields.fail(until.error());
    return until.value_or(Until::changed);
}

void read_terms(const std::string& action, Fields& fields, Session& session, Command& command,
                Duration timeout) {
    if (action == "close-only") return read_close_only(fields, session, command, timeout);
    const bool is_maximum = action == "controls";
    TermsRow row{{.layer = is_maximum ? Layer::controls : Layer::file,
                  .until = read_until(fields, command)}};
    const std::string owner = read_owner(fields, session, row.key, timeout);
    const std::string symbol = read_reach(fields, session, row.key, timeout);
    for (std::uint8_t each = 0; each < (is_maximum ? raw(Term::trading) : filed_terms); ++each) {
        if (fields.has(std::string(term_names[each])))
            row.values.all[each] = read_value(Term{each}, fields);
    }
    if (row.values.named() == 0 && Fields(fields).finish())
        fields.fail("name at least one term to change");
    command = command_for(row, owner, std::move(command));
    command.desk = fmt::format("set {}for {}: {}{}", is_maximum ? "" : "terms ",
                               describe(row.key, owner, symbol),
                               describe(row.values, /*is_change=*/true), until_text(row.key.until));
}

// A row of the file's layer may overrule a stricter one, whatever it says.
Result<bool> may_loosen_terms(Session& session, const Command& command, Duration timeout) {
    const TermsList list = terms_in(command).value_or(TermsChange{}).list;
    if (list.rows.size() != 1 || list.rows[0].key.layer == Layer::file) return true;
    const TermsRow& change = list.rows[0];
    return fetch_rows(session, change.key, list.desks.empty() ? "" : list.desks[0], timeout)
        .map([&](const auto& rows) { return may_loosen(change, rows); });
}

Result<bool> may_loosen_timed_cap(Session& session, const Command& cap, Duration timeout) {
    TermsRow change{{.scope = Scope::account,
                     .layer = Layer::by_hand,
                     .owner = cap.target,
                     .until = cap.until}};
    change.values[Term::cap] = cap.amount.micros;
    return fetch_rows(session, change.key, {}, timeout).map([&](const auto& rows) {
        return may_loosen(change, rows);
    });
}

std::string closing_terms_of(Session& session, AccountId id) {
    const auto details = session.details(session.shard_of(id), {id}, 1s);
    const auto terms =
        details ? wire::decode<AccountTermsView>(details->front().terms) : std::nullopt;
    if (!terms || terms->general[Term::trading] > term::close_only) return {};
    return fmt::format("the {}'s terms, in which trading is {}",
                       scope_names.at(raw(terms->general.set_by[raw(Term::trading)])),
                       value_text(Term::trading, terms->general[Term::trading]));
}

}  // namespace headroom::operate
