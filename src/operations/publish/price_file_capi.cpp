#include "csv/reader.h"
#include "headroom/headroom_feed.h"

struct headroom_price_file {
    enum Column { seconds, symbol, price, volatility };

    headroom::csv::Reader reader;
    std::string text;  // The last row's symbol or error.
};

headroom_price_file* headroom_price_file_open(const char* path) {
    using enum headroom::csv::Holds;
    return new headroom_price_file{{path != nullptr ? path : "",
                                    {{"seconds", true, number},
                                     {"symbol", true, key},
                                     {"price", false, number},
                                     {"volatility", false, number}}}};
}

void headroom_price_file_close(headroom_price_file* file) { delete file; }

int headroom_price_file_next(headroom_price_file* file, headroom_price_row* row) {
    using enum headroom_price_file::Column;
    headroom::csv::Reader& reader = file->reader;
    *row = {};
    if (reader.next()) {
        row->line = reader.line();
        row->seconds = reader.number(seconds);
        row->has_price = !reader.empty(price);
        row->has_volatility = !reader.empty(volatility);
        if (row->has_price != 0) row->price = reader.mark(price).micros;
        if (row->has_volatility != 0) row->volatility = reader.fraction(volatility);
        if (row->has_price + row->has_volatility == 0) {
            reader.fail(price, "the row needs a price or a volatility");
        }
    } else if (reader.ok()) {
        return 0;
    }
    const headroom::Result<> status = reader.status();
    file->text = status ? reader.text(symbol) : status.error();
    (status ? row->symbol : row->error) = file->text.c_str();
    return status || reader.skip_row() ? 1 : -1;
}
