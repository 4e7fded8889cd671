// A list that never shrinks, with a name for each item, and which is cheap to copy.
//
// The reference files may list a million instruments, and a copy that takes a tenth of a second
// costs a shard its leader. So copies share the items that the list had when it was first copied,
// and each keeps its later ones, and its replacements, to itself.
#pragma once

#include <atomic>
#include <boost/iterator/iterator_facade.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace headroom {

template <class Item>
class NamedList {
public:
    class Iterator
        : public boost::iterator_facade<Iterator, const Item, std::random_access_iterator_tag> {
    public:
        Iterator() = default;
        Iterator(const NamedList* list, std::size_t place) : list_(list), place_(place) {}
        // The facade's own gives a proxy, which C++20's ranges don't take for random access.
        const Item& operator[](std::ptrdiff_t offset) const { return (*list_)[place_ + offset]; }

    private:
        friend class boost::iterator_core_access;
        [[nodiscard]] const Item& dereference() const { return (*list_)[place_]; }
        [[nodiscard]] bool equal(const Iterator& other) const { return place_ == other.place_; }
        [[nodiscard]] std::ptrdiff_t distance_to(const Iterator& other) const {
            return static_cast<std::ptrdiff_t>(other.place_ - place_);
        }
        void advance(std::ptrdiff_t offset) { place_ += offset; }
        void increment() { ++place_; }
        void decrement() { --place_; }

        const NamedList* list_ = nullptr;
        std::size_t place_ = 0;
    };
    using value_type = Item;
    using const_iterator = Iterator;

    NamedList() = default;
    NamedList(const NamedList& other)
        : shared_(other.shared_), own_(other.own_), replaced_(other.replaced_) {
        if (shared_) shared_->frozen = true;
    }
    NamedList(NamedList&&) noexcept = default;
    NamedList& operator=(NamedList other) noexcept {
        std::swap(shared_, other.shared_);
        std::swap(own_, other.own_);
        std::swap(replaced_, other.replaced_);
        return *this;
    }
    ~NamedList() = default;

    // The name then finds this item, whichever had it before. An empty one finds nothing.
    void add(std::string name, Item item) {
        if (!shared_) shared_ = std::make_shared<Shared>();
        Part& part = shared_->frozen ? own_ : *shared_;
        part.places.insert_or_assign(std::move(name), static_cast<std::uint32_t>(size()));
        part.items.push_back(std::move(item));
    }

    // Likewise.
    void replace(std::uint32_t place, const std::string& old_name, std::string name, Item item) {
        shared_->frozen = true;
        if (find(old_name) == place) own_.places.erase(old_name);
        own_.places.insert_or_assign(std::move(name), place);
        const std::size_t shared = shared_->items.size();
        (place < shared ? replaced_[place] : own_.items[place - shared]) = std::move(item);
    }

    [[nodiscard]] std::optional<std::uint32_t> find(std::string_view name) const {
        if (!shared_ || name.empty()) return std::nullopt;
        if (const auto own = own_.places.find(name); own != own_.places.end()) return own->second;
        const auto found = shared_->places.find(name);
        if (found == shared_->places.end() || replaced_.contains(found->second))
            return std::nullopt;
        return found->second;
    }

    const Item& operator[](std::size_t place) const {
        const std::vector<Item>& first = shared_->items;
        if (place >= first.size()) return own_.items[place - first.size()];
        if (replaced_.empty()) return first[place];
        const auto found = replaced_.find(place);
        return found == replaced_.end() ? first[place] : found->second;
    }
    [[nodiscard]] std::size_t size() const {
        return shared_ ? shared_->items.size() + own_.items.size() : 0;
    }
    [[nodiscard]] bool empty() const { return size() == 0; }
    [[nodiscard]] const Item& front() const { return (*this)[0]; }
    [[nodiscard]] const Item& back() const { return (*this)[size() - 1]; }
    [[nodiscard]] Iterator begin() const { return {this, 0}; }
    [[nodiscard]] Iterator end() const { return {this, size()}; }
    operator std::vector<Item>() const { return {begin(), end()}; }

private:
    struct NameHash : std::hash<std::string_view> {
        using is_transparent = void;
    };
    struct Part {
        std::vector<Item> items;
        std::unordered_map<std::string, std::uint32_t, NameHash, std::equal_to<>> places;
    };
    struct Shared : Part {
        std::atomic<bool> frozen = false;  // Any thread may copy a list that is const.
    };

    std::shared_ptr<Shared> shared_;
    Part own_;
    std::unordered_map<std::size_t, Item> replaced_;  // Of the shared ones.
};

}  // namespace headroom
