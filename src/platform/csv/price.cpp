#include "csv/price.h"

#include "csv/number.h"

namespace headroom::csv {
namespace {
constexpr std::int64_t hundred_millionths_per_256th = 390'625;
}

std::optional<Price> price_in_256ths(std::string_view plain) {
    constexpr std::int64_t size_max = 100'000'000'000'000'000;
    const auto fine = scale(plain, 8);
    if (!fine || !fine->exact || std::abs(fine->value) >= size_max ||
        fine->value % hundred_millionths_per_256th != 0)
        return std::nullopt;
    const Price price = price_of_256ths(fine->value / hundred_millionths_per_256th);
    return as_256ths(price) ? std::optional(price) : std::nullopt;
}

std::optional<Price> fine_price_in(std::string_view plain) {
    const auto count = scale(plain, 9);
    if (!count || !count->exact || count->value <= -Price::fine_range ||
        count->value >= Price::fine_range)
        return std::nullopt;
    const Price price = price_of_billionths(count->value);
    return price.is_fine() ? std::optional(price) : std::nullopt;
}

void append_price(std::string& text, Price price) {
    if (price.is_fine()) {
        text += fmt::format("{}0.{:09}", price.micros < 0 ? "-" : "", std::abs(price.billionths()));
        return void(text.erase(text.find_last_not_of('0') + 1));
    }
    const auto count = as_256ths(price);
    if (!count) return append_micros(text, price.micros);
    text += fmt::format("{}.{:08}", *count / 256,
                        std::abs(*count % 256) * hundred_millionths_per_256th);
    if (text.back() == '0') text.pop_back();
}

}  // namespace headroom::csv
