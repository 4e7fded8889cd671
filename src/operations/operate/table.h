// What exports and archives share in writing CSV.
#pragma once

#include <functional>

#include "csv/writer.h"
#include "protocol/reference.h"
#include "records/codec.h"

namespace headroom::operate {

using Header = std::vector<std::string_view>;
Header joined(std::initializer_list<Header> parts);

struct Table {
    csv::Writer out;
    std::uint64_t rows = 0;

    void end_row() {
        out.end_row();
        ++rows;
    }
};

// What a file's name begins with until it is whole.
inline constexpr std::string_view partial_prefix = "partial-";

// Gives the number of rows. The file appears only once it is whole and synced. Fails if another
// process is writing it.
Result<std::uint64_t> write_table(const std::filesystem::path& file, const Header& header,
                                  const std::function<Result<>(Table&)>& fill);

// For the column `short_sale`.
std::string_view short_sale_name(ShortSale mark);
Header order_columns();
void write_order(csv::Writer& out, const Reference& reference, const records::Record& record);
Header handling_columns();
// They are empty if `answer` is null, or only from an exchange.
void write_handling(csv::Writer& out, const records::Record* answer);
// For the column `fix_fields`: what else came with an order or a cancel, which may be null.
std::string fix_fields_of(const records::Record* request);
// Such as "gtc, stop at 95". Empty for a plain order.
std::string handling_text(const Handling& handling);

}  // namespace headroom::operate
