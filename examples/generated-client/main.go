// Bills an order, pays it, checks the proof and pays many, through a client that openapi-generator has made.
//
// Usage: ./run SHOP_URL SHOP_TOKEN PAYER_URL PAYER_TOKEN
package main

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"strings"

	"example/thistle"
)

// More than 32 bits hold.
const price int64 = 5_000_000_000

func connect(url, token string) *thistle.WalletAPIService {
	config := thistle.NewConfiguration()
	config.Servers = thistle.ServerConfigurations{{URL: url}}
	config.AddDefaultHeader("Authorization", "Bearer "+token)
	return thistle.NewAPIClient(config).WalletAPI
}

func must[T any](value T, _ *http.Response, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	shop, payer := connect(os.Args[1], os.Args[2]), connect(os.Args[3], os.Args[4])
	cursor := must(shop.GetStatus(ctx).Execute()).Next

	terms := thistle.NewInvoiceTerms("order 17")
	terms.SetAmount(price)
	bill := must(shop.CreateInvoice(ctx).InvoiceTerms(*terms).Execute())
	payment := thistle.NewPaymentTerms("order-17", bill.GetUri(), bill.GetAmount())
	receipt := must(payer.SendPayment(ctx).PaymentTerms(*payment).Execute())

	for isPaid := false; !isPaid; {
		page := must(shop.ListEvents(ctx).After(cursor).Wait(30).Execute())
		cursor = page.Next
		for _, event := range page.Events {
			if event.GetCompletesInvoice() {
				isPaid = true
				fmt.Println("completes:", isPaid, event.GetInvoice().Received)
			}
		}
	}
	paid := must(shop.ListInvoices(ctx).Status(thistle.PAID).Execute())
	fmt.Println("paid:", paid.Invoices[0].Reference)

	proof := must(payer.GetProof(ctx, receipt.Keys[0]).Execute())
	fmt.Println("final:", must(shop.CheckProof(ctx).Proof(*proof).Execute()).Final)

	to := must(shop.CreateAddress(ctx).AddressTerms(*thistle.NewAddressTerms("wages")).Execute()).Address
	rows := []thistle.Recipient{{To: to, Amount: 1}, {To: to, Amount: 2}}
	batch := must(payer.SendBatch(ctx).BatchTerms(*thistle.NewBatchTerms("tips", rows)).Execute())
	wages := thistle.NewPayoutTerms("2027-03")
	wages.SetRows(rows)
	payout := must(payer.RunPayout(ctx).PayoutTerms(*wages).Execute())
	file := payer.RunPayoutFile(ctx).Id("2027-03").Body("address,amount\n" + to + ",0.000002\n" + to + ",0.000001\n")
	status := must(file.Mode(thistle.STATUS).Execute())
	sent := strings.Count(must(payer.ExportHistory(ctx).Execute()), ",sent,")
	fmt.Println("many:", len(batch.Keys), payout.GetPaid(), status.GetCollected(), sent)
	isHealthy := strings.Contains(must(payer.GetMetrics(ctx).Execute()), "thistle_wallet_healthy 1\n")
	fmt.Println("health:", must(payer.GetHealth(ctx).Execute()).Status, isHealthy)
}
