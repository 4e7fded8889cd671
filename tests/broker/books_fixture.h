// A simulated exchange whose books are in a file.
#pragma once

#include "adapter/durable_exchange.h"
#include "config/files.h"
#include "support/results.h"
#include "support/temporary_folder.h"
#include "venue/exchange_fixture.h"

namespace headroom::venue {

using support::must;

inline std::size_t synced_bytes = 0;  // Of the file that was synced last.

class BooksOnDisk : public ExchangeTest {
protected:
    BooksOnDisk() {
        must(open());
        give(ledger, DropConfirm{0, 1, 0});
    }

    Result<> open() {
        const auto make = [&](Host& host, const Settings& settings) {
            return make_exchange(host, settings, reference_);
        };
        return adapter::DurableExchange::open(*this, now_, settings_, folder_ / "books", make)
            .map([&](auto opened) {
                books_ = std::move(opened);
                synced_bytes = read().size();
            });
    }
    template <class Message>
    void give(NodeId from, const Message& message) {
        books_->on_message(now_, from, {Message::type, wire::encode(message)});
        pass(5ms);
    }
    void pass(Duration time) { books_->on_tick(now_ += time); }
    void place(const OrderRequest& one) {
        give(gateway, OrderBatch{login, reports_.size(), requests_sent_++, {one}});
    }
    ExchangeView view() {
        give({Role::tool, 1}, ExchangeControl{});
        return wire::decode<ExchangeView>(tool_got_).value();
    }
    std::string read() { return must(config::read_file(folder_ / "books")); }
    Result<> open_as(const std::string& bytes) {
        must(config::replace_file(folder_ / "books", bytes, config::Readers::owner));
        return open();
    }

    support::TemporaryFolder folder_;
    std::unique_ptr<adapter::DurableExchange> books_;
};

}  // namespace headroom::venue
