#include "operate/table.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/system_failure.h"
#include "client/names.h"
#include "config/files.h"
#include "lookup/aftermath.h"
#include "operate/words.h"
#include "protocol/labels.h"
#include "protocol/passed_fields.h"
#include "protocol/spread.h"

namespace headroom::operate {

namespace {

// The lock is on the file and not on its name, which its last holder may just have changed.
Result<Descriptor> lock_draft(const config::Path& draft, const config::Path& file) {
    Descriptor locked(open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
    if (!locked) return failure("{}: can't write it: {}", file.string(), last_error());
    const bool is_taken = flock(locked.get(), LOCK_EX | LOCK_NB) != 0;
    if (is_taken && errno != EWOULDBLOCK) return system_failure(file);
    struct stat held {};
    struct stat named {};
    if (is_taken || fstat(locked.get(), &held) != 0 || stat(draft.c_str(), &named) != 0 ||
        held.st_ino != named.st_ino) {
        return failure("{}: another command is writing it", file.string());
    }
    return locked;
}

}  // namespace

Header joined(std::initializer_list<Header> parts) {
    Header all;
    for (const Header& part : parts) all.insert(all.end(), part.begin(), part.end());
    return all;
}

Result<std::uint64_t> write_table(const config::Path& file, const Header& header,
                                  const std::function<Result<>(Table&)>& fill) {
    std::error_code error;
    if (exists(file, error) && !is_regular_file(file, error))
        return failure("{}: it is not a regular file", file.string());
    const config::Path partial =
        file.parent_path() / (std::string(partial_prefix) + file.filename().string());
    const auto lock = lock_draft(partial, file);
    if (!lock) return tl::unexpected(lock.error());
    Table table{csv::Writer(partial, header)};
    Result<> written = fill(table).and_then([&] { return table.out.finish(); }).and_then([&] {
        return config::sync_path(partial);
    });
    if (written) rename(partial, file, error);
    if (written && error) written = failure("{}: {}", file.string(), error.message());
    if (!written) remove(partial, error);
    return written.and_then([&] { return config::sync_path(absolute(file).parent_path()); })
        .map([&] { return table.rows; });
}

std::string_view short_sale_name(ShortSale mark) {
    if (mark == ShortSale::short_sale) return "short";
    return mark == ShortSale::exempt ? "exempt" : "";
}

Header order_columns() {
    return {"token", "order",    "time",  "gateway", "account",        "symbol",
            "side",  "quantity", "price", "charge",  "replaces_serial"};
}

void write_order(csv::Writer& out, const Reference& reference, const records::Record& record) {
    out.text(client::text_of(record.token)).text(client::text_of(lookup::order_id_of(record)));
    // An exchange's list doesn't say when an order was approved, or what extra an amend was
    // charged.
    const bool from_exchange = record.wall_us == 0;
    out.text(from_exchange ? "" : time_text(record.wall_us * 1000));
    out.integer(gateway_of(record.token.incarnation));
    out.text(record.account == any_account ? "" : recorded_name(reference, record.account));
    out.text(record.instrument == any_instrument ? "" : symbol_of(reference, record.instrument));
    out.text(side_name(record.side)).integer(record.quantity).price(record.price);
    from_exchange ? out.blank() : out.micros(record.charge.micros);
    record.replaces == 0 ? out.blank() : out.integer(static_cast<std::int64_t>(record.replaces));
}

Header handling_columns() {
    return {"time_in_force", "stop_price", "display_quantity", "post_only", "cancel_on_disconnect",
            "last_day",      "client",     "trader",           "cl_ord_id", "market_price"};
}

void write_handling(csv::Writer& out, const records::Record* answer) {
    if (answer == nullptr || answer->wall_us == 0) {
        for (int column = 0; column < 10; ++column) out.blank();
        return;
    }
    const Handling& handling = answer->handling;
    out.text(name_of(handling.time_in_force));
    handling.is_stop() ? out.price(handling.stop_price) : out.blank();
    handling.display_quantity != 0 ? out.integer(handling.display_quantity) : out.blank();
    out.text(handling.post_only ? "yes" : "no").text(handling.cancel_on_disconnect ? "yes" : "no");
    out.text(handling.last_day != 0 ? date_text(Date{handling.last_day}) : "");
    const Labels labels = unpack_labels(answer->labels);
    out.text(labels.client).text(labels.trader).text(labels.cl_ord_id);
    answer->market ? out.price(*answer->market) : out.blank();
}

std::string fix_fields_of(const records::Record* request) {
    if (request == nullptr) return {};
    const Labels labels = unpack_labels(request->labels);
    PassedFields fields{{77, labels.position_effect},
                        {100, labels.destination},
                        {114, labels.locate_required},
                        {126, labels.expire_time}};
    std::erase_if(fields, [](const Labels::Field& each) { return each.value.empty(); });
    if (const Handling& leg = request->handling; leg.is_leg()) {
        fields.push_back({555, std::to_string(leg_count(leg))});
        fields.push_back({654, std::to_string(leg.legs_before + 1)});
    }
    fields.insert(fields.end(), labels.fields.begin(), labels.fields.end());
    return text_of(fields);
}

std::string handling_text(const Handling& handling) {
    if (handling.is_plain()) return {};
    std::string text(name_of(handling.time_in_force));
    if (handling.last_day != 0) text += " " + date_text(Date{handling.last_day});
    if (handling.is_stop()) text += ", stop at " + client::decimal_of(handling.stop_price);
    if (handling.display_quantity != 0)
        text += fmt::format(", shows {}", handling.display_quantity);
    if (handling.post_only) text += ", post-only";
    if (handling.is_leg())
        text += fmt::format(", leg {} of {} of a spread", handling.legs_before + 1,
                            leg_count(handling));
    if (handling.cancel_on_disconnect) text += ", cancel on disconnect";
    return text;
}

}  // namespace headroom::operate
