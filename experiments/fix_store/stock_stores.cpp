#include "stock_stores.h"

#include <quickfix/FileStore.h>

namespace {

class Wrapped final : public StockStore {
public:
    explicit Wrapped(std::unique_ptr<FIX::MessageStore> store) : store_(std::move(store)) {}

    void keep(int sequence, const std::string& text) override {
        store_->set(sequence, text);
        store_->incrNextSenderMsgSeqNum();
    }
    std::vector<std::string> kept(int first, int last) const override {
        std::vector<std::string> texts;
        store_->get(first, last, texts);
        return texts;
    }
    void reset() override { store_->reset(); }
    void count_incoming() override { store_->incrNextTargetMsgSeqNum(); }

private:
    std::unique_ptr<FIX::MessageStore> store_;
};

}  // namespace

std::unique_ptr<StockStore> StockStore::open(const std::string& folder) {
    if (folder.empty()) return std::make_unique<Wrapped>(std::make_unique<FIX::MemoryStore>());
    const FIX::SessionID id("FIX.4.4", "GATEWAY", "CLIENT");
    return std::make_unique<Wrapped>(std::make_unique<FIX::FileStore>(folder, id));
}
