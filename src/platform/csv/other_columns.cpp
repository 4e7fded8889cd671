#include "csv/other_columns.h"

#include <algorithm>
#include <cctype>

namespace headroom::csv {
namespace {

// No name that is made of these words alone can change a row's sign, unit, size or validity.
constexpr std::string_view remark_words =
    " account address analyst ask at author avg average basis bid bloomberg book branch broker by"
    " city client code comment comments company contact cost counterparty country created cusip"
    " customer department desc description desk display email entity exchange exported external"
    " extra figi firm full group id idx index industry info instrument internal isin issuer key"
    " label last line location mail manager market memo mic modified name no note notes notional"
    " num number office order owner phone pnl portfolio price ref reference region remark remarks"
    " ric row sector security sedol seq sequence source strategy symbol tag tags team text ticker"
    " title trader unused updated url user uuid value venue volume ";
constexpr std::string_view text_words =
    " comment comments desc description memo note notes remark remarks text ";
constexpr std::string_view date_words = " as asof business date day of report trade valuation ";
constexpr std::string_view currency_words = " ccy cur curr currency ";

bool is_among(std::string_view list, const std::string& word) {
    return list.find(" " + word + " ") != std::string_view::npos;
}

}  // namespace

std::vector<std::string> words_of(std::string_view name) {
    std::vector<std::string> words;
    unsigned char before = ' ';
    const auto is_letter = [](unsigned char c) { return std::isalpha(c) != 0 || c >= 128; };
    for (const unsigned char c : name) {
        if (is_letter(c)) {
            if (!is_letter(before) || (std::islower(before) && std::isupper(c))) {
                words.emplace_back();
            }
            words.back() += static_cast<char>(std::tolower(c));
        }
        before = c;
    }
    return words;
}

bool is_free_text(std::string_view name) {
    const std::vector<std::string> words = words_of(name);
    return !name.starts_with('#') && !words.empty() && is_among(text_words, words.back());
}

OtherColumn classify(std::string_view name) {
    if (name.starts_with('#')) return OtherColumn::remark;
    std::vector<std::string> words = words_of(name);
    std::erase(words, "unnamed");
    if (words.empty()) return OtherColumn::row_number;
    std::erase_if(words, [](const std::string& word) { return is_among(remark_words, word); });
    const auto all_among = [&](std::string_view list) {
        return std::ranges::all_of(words, [&](const auto& word) { return is_among(list, word); });
    };
    if (words.empty()) return OtherColumn::remark;
    if (all_among(date_words)) return OtherColumn::date;
    return all_among(currency_words) ? OtherColumn::currency : OtherColumn::unknown;
}

}  // namespace headroom::csv
